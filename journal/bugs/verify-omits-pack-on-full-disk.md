# `verify` passed without a pack that did not fit

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A further pack was published while the disk was full. `status` listed it as paused, and `verify` exited with 0.
- **Cause.** `verify` knew only the packs with a directory in the state.
- **Fix.** It also fails for each pack or version that the status file or the saved catalog names, and while the running member cannot write its status.
- **Test.** `TestVerifyFailsForAPackThatTheMemberCouldNotStore`
- **Cost.** `verify` fails on a full copy-on-write volume while the member runs.

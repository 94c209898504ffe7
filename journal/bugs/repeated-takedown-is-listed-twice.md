# A repeated takedown was signed twice

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** `takedown` was killed after its checkpoint and repeated. There were two takedowns, so cancelling the first restored nothing.
- **Cause.** Each run appended one with a new random ID.
- **Fix.** None is added if one has the same paths, digests and time. If that one is only in the checkpoint, it takes the new time, since a time from now differs in each run. The list still shows only what servers can have: calling the checkpoint's takedown "in effect" would be false.
- **Test.** `TestTakedownCoversAnInterruptedCorrection`

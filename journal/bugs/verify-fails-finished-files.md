# `verify` blamed finished files during a download

- **Found by** a model that tested the member's programs and wrote none of the code. 9608cf5 has it too.
- **Symptom.** An intact file "shares an invalid piece with another file". The exit code was right.
- **Cause.** `verify` read the shared bytes of a skipped neighbour from its partial file, but not those of an unfinished one.
- **Fix.** It reads both, at no cost.
- **Test.** `TestVerifyPassesTheFinishedFilesOfAnUnfinishedDownload`

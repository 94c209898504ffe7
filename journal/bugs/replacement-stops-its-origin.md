# A replacement server stops its origin for a while

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** The server's name had once changed. A new `serve` started from a copy before DNS was switched, and stopped its origin for about 31 s. It resumed by itself.
- **Cause.** `checkRename` takes the replaced server's answer for that of [a moved origin](serve-started-first-takes-moved-origin.md), and returns to the former name.
- **Still open.** No fix was built. In both cases another process answers at the listed address, and continuing could let two origins spend one share.
- **Test.** `TestKnownIssueReplacementWithAFormerAddressStopsItsOrigin` shows the stop, with ports in place of names.

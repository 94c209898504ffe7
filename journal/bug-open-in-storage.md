# Open bugs of a member's storage

| Found by | Symptom | Cause, and why it stays | Test |
|---|---|---|---|
| A model that tested takedowns | After a loss of the state, a queued pack keeps a taken-down film until its turn. It confirms nothing meanwhile | No table tells which file it is. See [the rejected remedy](bug-queued-pack-ignores-takedown.md) | `TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable` |
| The history Storage 802 | A film is open in a player while the member removes it, a correction renames it, and the member chooses Get and then Skip. It leaves the output, although Skip keeps what is there. Get restores it | The removal has already ended its exemption from Skip. No fix was tried | `TestKnownIssueSkipHidesALockedFileThatWasRemovedAndRenamed` |

Storage 934 once reported `complete` without a traced piece, after a removal on a full disk. It is not diagnosed, and replayed only on one build.

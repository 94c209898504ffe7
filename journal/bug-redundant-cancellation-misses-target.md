# A cancellation that restored no file withdrew completions

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** One of two takedowns of a film was cancelled, or was replaced after a recovery. Offline members missed the target.
- **Cause.** Any cancelled takedown in a report counted, even one that was not due.
- **Fix.** A cancelled entry names the takedowns that keep all its files down, and counts only when one of those is cancelled. Reports name only due takedowns.
- **Cost.** Up to 10 bytes in the catalog for such a cancellation.
- **Open.** A takedown that follows the cancellation is not linked to it, because the digests are gone: `TestKnownIssueRepeatedTakedownLeavesAnOfflineMemberIncomplete`.
  Setting `CoveringMask` at the repetition is not enough: one after the deadline would then meet a missed target. A fix also needs the time of the repetition in the catalog, and a withdrawal that the dashboard can undo. In a trial with the mask set by hand, the verdict was right only if the dashboard had never seen the catalog with the cancellation alone. The rest was not built.
- **Tests.** `TestCancellationRestoresFilesOnlyWithTheLastTakedown`, `TestRepeatedTakedownRestoresNoFile`, `TestReplannedTakedownRestoresNoFile`

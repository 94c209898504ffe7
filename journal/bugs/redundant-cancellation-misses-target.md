# A cancellation that restored no file withdrew completions

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** One of two takedowns of a film was cancelled, or was replaced after a recovery. Offline members missed the target.
- **Cause.** Any cancelled takedown in a report counted, even one that was not due.
- **Fix.** A cancelled entry names the takedowns that keep all its files down, and counts only when one of those is cancelled. Reports name only due takedowns.
- **Cost.** Up to 10 bytes in the catalog for such a cancellation.
- **A takedown that followed the cancellation** was not linked to it, because the digests are gone. Setting `CoveringMask` at the repetition failed in a trial: the dashboard had already withdrawn the completion, and a late repetition would meet a missed target.
  A cancelled entry now keeps a checksum of its digests, and gets the ID and time of the first immediate takedown of all those files, in up to 22 bytes. If the files were down again at the deadline, the member logs no loss, and the dashboard undoes its withdrawal.
  Dating the loss by a second cancellation before the deadline was wrong in 1 of 12,000 random histories, so the first one counts then. After that, none of 90,000 was wrong.
- **Limit.** A repetition that is scheduled, or divided among several takedowns, is not linked, and no link was built for it. Like a first takedown of a file that a member lacks, it completes that member only once the member has seen it: `TestKnownIssueScheduledRepetitionLeavesAnOfflineMemberIncomplete`.
- **Tests.** `TestCancellationRestoresFilesOnlyWithTheLastTakedown`, `TestRepeatedTakedownRestoresNoFile`, `TestReplannedTakedownRestoresNoFile`,
  `TestRepeatedTakedownRestoresACompletionUntilTheDeadline`, `TestCancellationIsNoLossIfTheTakedownIsRepeatedByTheDeadline`, `TestVerdictMatchesTheTrueStateWithRepeatedTakedowns`

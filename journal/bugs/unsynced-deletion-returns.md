# A file that a killed process had deleted returned

- **Found by** the simulated histories Storage 8100602 and 8100642.
- **Symptom.** A process was killed between deleting a move's leftover and syncing its directory. The next process forgot the leftover, and a later loss of power restored it. A test that kills at every write showed that this can follow the confirmation of the file's takedown.
- **Cause.** An absent file counted as durably deleted. The same mistake was in the purge of a pack that is not loaded, and in the takedown and the move of a file that only `downloaded.json` lists.
- **Fix.** Each of them first syncs the directories of the absent files.
- **Cost.** A few syncs for each takedown and start, and for each file that leaves the list.
- **Tests.** `TestConfirmedTakedownOutlastsAKillAndALaterPowerLoss`, `TestPurgeOutlastsAKillAndALaterPowerLoss`. The case needs a loss of power, and was not run on the real programs.

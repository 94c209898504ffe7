# On Windows a scanner ended a starting member

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A program that read the ledger for 1.5 s made `pollen join` exit with 1.
- **Cause.** No open or rename of a state file was repeated, and the start took the error for final.
- **Fix.** State files and locks are retried for 2 s, and `join` then pauses and repeats its start. A pack's files are not retried: a film that a player has open would stall each scan for 2 s, and already counts as locked.
- **Test.** `TestStateFileOutlastsABriefSharingViolation`, under Wine.
- **Cost.** None.

# A run that reached no origin was counted

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A primary that was cut off for 20 s while its standby was on air made viewers count 24 of 19 segments, or two interruptions for one restart.
- **Cause.** It passed on the numbers that it had given out meanwhile. They preceded the standby's, under another ID if the source had no dates.
- **Fix.** It discards them if another broadcaster published in that time. Counting distinct runs in the viewer was rejected: a return to an earlier encoder is an interruption.
- **Test.** `TestRunThatReachedNoOriginAddsNothingToTheCounts`.
- **Cost.** None. A primary that is killed while it is cut off still keeps those numbers.

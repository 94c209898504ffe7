# An absent drive was named only after a miss

- **Found by** a model, in a rerun of the script for the absent drive.
- **Symptom.** A viewer without its output drive kept one partner, played 11 of 19 segments, and gave no cause while it played.
- **Cause.** The message required that the last segment was missed.
- **Fix.** It also applies to a playing viewer that has missed any.
- **Test.** `TestViewerThatPlaysOnlySomeSegmentsStillNamesItsAbsentDrive`.
- **Cost.** None.

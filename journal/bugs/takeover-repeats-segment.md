# A takeover repeated or skipped a segment

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** With the standby's encoder 3 s behind, viewers played 0 1 2 3 3 4. With it 3 s ahead they played 0 1 2 3 5, and counted no miss.
- **Cause.** The two encoders were aligned by time of arrival only.
- **Fix.** A segment follows the position only if neither its time nor its media sequence shows a repetition, and the larger gap counts. See [segment-identity.md](segment-identity.md).
- **Cost.** With two encoders the count can be up to two too high.
- **Test.** `TestTakeoverByAnotherEncoderRepeatsNothingAndHidesNoLoss`

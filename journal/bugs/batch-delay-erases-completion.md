# A rolling upgrade erased completions again

- **Found by** a model that tested the reports and wrote none of the code.
- **Symptom.** Beside a coordinator of 9608cf5, a complete member that was offline went back to partial progress.
- **Cause.** The dashboard recognizes that release's rows by an age of 0. Since delays are verified by a round trip, every row had gained the time of its own processing.
- **Fix.** A batch that states no uptime gets no delay.
- **Test.** `TestAgeIncludesTheDelayOfABatch`

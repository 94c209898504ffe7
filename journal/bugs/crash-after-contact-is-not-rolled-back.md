# A crash after the first contact was not rolled back

- **Found by** a model that tested members and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** A build had a coordinator for 12 s. If the member then restarted Pollen, or the disk was full, a crash left that build in place, and no failure was reported.
- **Cause.** The copy of the former build was deleted at the first contact, although a crash counts for 5 minutes.
- **Fix.** It is deleted once one run has lasted that long.
- **Test.** `TestFormerBuildStaysUntilTheNewOneHasRunForTheWholePeriod`
- **Cost.** The copy takes its space for 5 minutes, and every start has a parent process until then.

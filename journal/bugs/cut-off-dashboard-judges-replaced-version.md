# A cut-off dashboard said "target met" for a replaced version

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A server lost its network across a correction and the deadline. It counted 4 of 4 as on time for good, although nobody had the version in force, and the other dashboard said "target missed".
- **Cause.** A dashboard that ran at the deadline took its own catalog for the one in force.
- **Fix.** The terms close only on evidence from the deadline or later: the storage, a command, or every other server ([the design](../verdict-evidence.md)).
- **Tests.** `TestOutcomeNeedsEvidence`, `TestSequenceBoundNeedsEveryServerOrTheStorage`, `TestTwoDashboardsAgreeWithTheDisksUnderPartitions`
- **Cost.** One poll at each deadline. While another server is silent, a server with only its keys has no verdict until a command contacts it.

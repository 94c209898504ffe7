# A member's clock made it late

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With a slow clock it waited for a film whose takedown was due. With a fast one it deleted a film that expired after the deadline.
- **Cause.** The member's clock selects the due takedowns, and the dashboard judged the resulting periods as they were.
- **Fix.** A member that waits only for files whose takedown is due by the coordinator's clock begins a period with the pack. A period that omits a later takedown is left out, so the one before it decides. The deletion stays with the member's clock, since a server's may be the wrong one.
- **Tests.** `TestOutcomeNeedsEvidence`, `TestSlowClockDoesNotMakeAMemberLackATakenDownFile`
- **Cost.** None.

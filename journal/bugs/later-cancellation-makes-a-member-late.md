# Cancelling a takedown after the deadline made an absent member late

- **Found by** a model that checked a record of real requests and wrote none of the code.
- **Symptom.** A member lacked one film and was away. The film was taken down before the deadline, and that was cancelled after it. The member returned, and was late.
- **Cause.** A check under any later catalog counted as one under the deadline's takedowns.
- **Fix.** The dashboard records from which sequence a takedown of the terms can have been cancelled. It ignores checks from then on, and keeps an earlier one.
- **Cost.** An optional field in the dashboard's state.
- **Tests.** The two rows with "its cancellation" in `TestOutcomeNeedsEvidence`

That fix left running members unknown in seed 6053 of the history without faults: a takedown just before the deadline was cancelled before it reached them. Their progress had decided it, until they finished.
The dashboard now keeps the progress that a member reports at the deadline ("misses a brief takedown"). Letting the member keep its last check across a cancellation was tried first, and did not help those that never had the takedown.

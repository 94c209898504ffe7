# A revoked member waited for a receipt that it never gets

- **Found by** a model that reviewed the changed tests and wrote none of the changes.
- **Symptom.** Seed 3 of `TestVerdictIsExactWithoutFaults` failed in 4 of 17 runs (simulated). A member finished while it stopped for its replacement, started the new invitation 2 s later than before, after the deadline, and was unknown.
- **Cause.** A revoked session now stays open for the last report. The member then waited its full 2 s for a receipt, which no coordinator sends to a revoked member.
- **Fix.** A member whose catalog revokes it does not wait.
- **Tests.** `TestOnlyAValidMemberWaitsForItsReceiptAtItsExit`. Seed 3 then passed 48 of 48 runs.
- **Cost.** None. A member that starts its new invitation after the deadline [stays unknown](../../docs/manual/limits.md).

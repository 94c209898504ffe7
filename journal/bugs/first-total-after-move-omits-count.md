# A first total after a move omitted the count

- **Found by** a model that tested the limits and wrote none of the code.
- **Symptom.** After 21.6 MB without a total, the operator directory moved to another disk. Under a first total of 30 MB the server sent 144% of it.
- **Cause.** A copied account was replaced by one at zero, and a first total needs no confirmation.
- **Fix.** An account that has never had a total passes its counts to its replacement. They keep their IDs, so a copy beside a running original is not counted twice.
- **Limit.** An old backup passes on its old count, and a damaged file none.
- **First attempt.** It dropped those counts if the total was signed while the server was stopped, although the prepared account needs no confirmation.
- **Tests.** `TestFirstTotalIncludesTheCountOfACopiedState`, `TestPreparedAccountIncludesTheCountOfACopiedState`

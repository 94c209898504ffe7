# A first dashboard called members late that other servers had served

- **Symptom.** With real processes, three of five members finished through `pollen origin` and `pollen coordinator` with their own `--state`, and quit. The first `pollen serve`, whether before the deadline or after it, then said that all five were late.
- **Cause.** The first dashboard of an operator directory assumed that nobody had joined before it, until a member presented an earlier receipt.
- **Fix.** A separate coordinator also ends that assumption, and a first start after the deadline is a gap in any case. All five are now unknown until they return.
- **Rejected.** A gap from the publication to the first start would make members that never join unknown in every ordinary release, since `publish` precedes `serve`.
- **Not covered.** A coordinator that ran from a copy of the directory, and lost its state before a first `serve` that precedes the deadline, leaves no trace. Its members are late until one of them returns.
- **Tests.** `TestFirstStartAfterTheDeadlineMakesNobodyLate`, `TestSeparateCoordinatorCountsAsTheFirstServer`

# Cancelling a takedown changed another pack's verdict

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** Two packs each had a takedown, and an offline member had all other files. One takedown was cancelled, and the other pack's verdict became "target missed".
- **Cause.** [A cancellation withdrew the completions](cancelled-takedown-counts-as-complete.md) that rest on a takedown in every pack, since a report did not name the takedown's pack.
- **Fix.** A report names the takedowns that concern each pack. The check now also covers a report that arrives after the cancellation.
- **Cost.** 2 to 10 bytes for each pack with a takedown.
- **Tests.** `TestCancellationWithdrawsOnlyTheCompletionsThatRestOnIt`, `TestReportNamesTheTakedownsOfEachPack`

# After a lost disk, a takedown counted as confirmed by all

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** A current backup was restored, which needs no `recover`. The dashboard counted 1 of 1 as confirmed, while an offline member had the film.
- **Cause.** It took its absent file for a first start, at which nobody has joined.
- **Fix.** Only proof counts as a first start: a file that `init` writes with its own file ID, and that `serve` deletes. The dashboard's file also has its own ID, which shows a restored one.
  Without either, the list has every invited member that has not confirmed.
- **Rejected.** Asking whether the catalog has a takedown, which may follow the restore, or whether the checkpoint is a copy, which `recover --moved` resets.
- **Cost.** A directory that was moved or copied to its server, or that an earlier release created and never served, also lists members that never joined.
- **Related.** After such a loss, a member of 9608cf5 that returned after the deadline counted as late, because it states no times. Its cause is now "finish time lost", and the verdict is "not recorded" if such members decide it.
- **Tests.** `TestUnconfirmedListIsCompleteWithoutTheOriginalStateFile`, `TestOnlyTheOriginalDirectoryHasAFirstServe`, `TestUndatedCompletionAfterLostReportsIsNotLate`

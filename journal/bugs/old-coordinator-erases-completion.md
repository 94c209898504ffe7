# A rolling upgrade erased completions

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A complete member was offline at 23.8% for good.
- **Cause.** [Ordered rows](old-report-restores-completion.md) took a row without an age, from a coordinator of the former release, for one of this instant.
- **Fix.** The former rule applies to such rows.
- **Test.** `TestRowOfAnEarlierCoordinatorErasesNoCompletion`

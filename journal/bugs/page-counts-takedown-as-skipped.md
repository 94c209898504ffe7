# The page counted a takedown as the member's choice

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** It was among the files that the member had "skipped or removed".
- **Cause.** The count of skipped files includes those that are taken down.
- **Fix.** The page subtracts them.
- **Cost.** None.
- **Test.** `TestPageShowsEachCondition`

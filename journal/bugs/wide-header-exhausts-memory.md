# A wide header exhausted the memory of `invite`

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** A list of 430 kB, with 30,000 columns and 20,000 short rows, took over 2 GiB.
- **Cause.** The limit counted the input's separators, but the output fills each row up, and held 10,000 rows at once.
- **Fix.** The limit counts rows times columns, rows are written one at a time, and generated columns are removed in one pass.
- **Test.** `TestShortRowsCountTowardsTheCellLimit`

# `verify` called a taken-down film skipped

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It advised `pollen files get`, which brought nothing.
- **Cause.** A takedown acts as a Remove rule, and the report did not tell the two apart.
- **Fix.** `verify` and `join --exit-on-complete` count and name taken-down files apart.
- **Test.** `expectAllFilesExcept` in the takedown tests, such as `TestPackThatCannotBeOpenedIsPurged`
- **Cost.** `verify --json` counts them in `taken_down_files` instead of `skipped_files`.

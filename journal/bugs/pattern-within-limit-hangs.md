# A pattern within its limits hung `publish`

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** One pattern with four alternations of 120 branches kept `publish` of three files busy for over 30 s.
- **Cause.** The limit counted braces, but the matcher tries every combination of their branches.
- **Fix.** `pollen.toml` and `--embargo` refuse more than 1,024 combinations. A signed catalog is not checked, so that it still opens. A regular expression would match in linear time, but a translation could change which files an existing embargo selects.
- **Test.** `TestParseRefusesInputThatWouldTakeTooLong`

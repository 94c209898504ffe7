# An embargo was accepted for a film that was already public

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `--embargo` for a film that the first release had published printed "Embargo 1: held".
- **Cause.** A table of format 1 has no digests, so each of its files looked new.
- **Fix.** For such a table the comparison of pieces decides whether a file is unchanged. In versions before the previous one, the path and the size do.
- **Test.** `TestEmbargoRefusesAFileOfATableWithoutDigests`

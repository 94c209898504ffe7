# An emptied directory revealed an embargoed title

- **Found by** a model that tested the operator's commands and wrote none of the code, by reading the code.
- **Symptom.** Withdrawing the only embargoed file of a directory published the directory's name.
- **Cause.** Empty directories are in the clear, and were refused only if a pattern selected them.
- **Fix.** `publish` refuses an empty directory whose name only unreleased embargoes had.
- **Test.** `TestEmptiedDirectoryKeepsItsNameHidden`

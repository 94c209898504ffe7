# A new cut escaped its embargo by replacing a placeholder

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** A new cut replaced a public placeholder while the old cut was deleted. It was published in the clear without a question.
- **Cause.** Only added and moved files counted as possible escapes.
- **Fix.** Changed files count too ([one account](embargo-escape-confirmed-by-yes.md)).
- **Test.** `TestOnlyItsNameConfirmsAnEscapeFromAnEmbargo`

# Cancelling a takedown undid another after an undo

- **Found by** a model that tested the fixes to publishing and wrote none of the code.
- **Symptom.** Another pack was rolled back to a cut that was taken down. Cancelling that pack's takedown brought the film back.
- **Cause.** The [first fix](cancellation-undoes-other-takedown.md) let a file protect contents that it had at any time before the takedown.
- **Fix.** It must have had them when the takedown applied.
- **Test.** `TestCancellationKeepsContentsThatAnUndoBroughtBack`

# Cancelling one takedown undid another

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A film was taken down, a later pack had a copy, and a takedown of that pack was cancelled. Members fetched the film again at both paths.
- **Cause.** An earlier fix gives back the contents that a takedown has only because the cancelled one had removed the last other copy. It also counted a copy that came after the first takedown.
- **Fix.** A file protects no contents from a takedown that was applied before the file had them.
- **Test.** `TestCancellationKeepsContentsThatWereTakenDownBeforeItsCopy`

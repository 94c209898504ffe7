# Undoing a mistake took a renamed film out of its scheduled takedown

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A film was renamed, left out of one version and published again. The takedown then had no file, and the warning called the film a copy.
- **Cause.** A file was linked only to the version just before it.
- **Fix.** A path stays selected after a selected file is withdrawn from it, as a named path does.
- **Test.** `TestRenamedFilmStaysInItsTakedownAfterAMistakenWithdrawal`
- **Cost.** None.

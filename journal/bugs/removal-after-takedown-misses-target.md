# A removal after a takedown withdrew a completion

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member got everything but a taken-down film, and removed another. It was listed as "skipped files".
- **Cause.** The store marks a version as completed only once it has had every file.
- **Fix.** The report also uses the member's recorded completion. A cancellation withdraws such a completion until the member has the restored film.
- **Test.** `TestRemovalAfterATakedownKeepsTheCompletion`

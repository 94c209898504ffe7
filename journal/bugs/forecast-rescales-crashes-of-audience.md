# A later pack changed an earlier pack's forecast

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Its share went from 52.6% to 98.7%.
- **Cause.** The audience file's crash count was taken to refer to the last pack's deadline.
- **Fix.** It refers to the file's own deadline, or else to each pack's.
- **Test.** `TestCrashCountRefersToTheDeadlineOfItsFile`

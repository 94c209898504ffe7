# A correction after the deadline erased a loss

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member lost files before the deadline. Once it began to fetch a later correction, "target missed" became "target met".
- **Cause.** An unfinished report on another version deleted the recorded loss, but kept the completion to which it belonged.
- **Fix.** The loss stays until a repair or another completion.
- **Test.** `TestDownloadOfALateCorrectionKeepsAnEarlierLoss`

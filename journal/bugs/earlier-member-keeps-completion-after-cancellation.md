# A member of 9608cf5 stayed completed after a cancellation

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** It was offline and lacked the restored film, and the target was met.
- **Cause.** Its report does not tell a takedown from a Remove.
- **Fix.** The cancellation of a takedown that it has applied withdraws either.
- **Cost.** Such a member that has only removed files of that pack does not count until it reports again.
- **Test.** `TestCancellationWithdrawsTheCompletionOfAnEarlierRelease`

# A correction signed the former deadline again

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `publish --deadline 50h` succeeded while a correction of that pack waited at its question. The correction then restored the deadline of 2 h, and both exited with 0.
- **Cause.** The command read the deadline once, outside the transaction that is repeated after another command. The time of publication and both checks of the clock were as stale.
- **Fix.** `PackOptions.KeepsDeadline` takes the deadline from the transaction's catalog. The clock checks run there too, and a repetition reads the time again.
- **Test.** `TestCorrectionKeepsADeadlineThatMovesWhileItRuns`
- **Cost.** None.

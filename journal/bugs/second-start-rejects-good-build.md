# A second start during the trial rejected a good build for good

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** A second `pollen join` took the state's lock during the trial. The accepted build exited with "in use", and was recorded as failed.
- **Cause.** That error had the exit code of a failure of the build.
- **Fix.** It has the code of an error that is not the build's. The second process follows the accepted program as any other does.
- **Test.** `TestLockedStateIsNoFailureOfAProbation`.
- **Cost.** None.

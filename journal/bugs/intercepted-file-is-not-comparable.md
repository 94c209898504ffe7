# A history panicked when an origin's disk failed during a sync

- **Found by** a sweep of the verdict histories, in seed 3013 of `TestVerdictIsNeverWrongUnderFaults`.
- **Symptom.** "comparing uncomparable type disktest.interceptedFile" ended the test binary, and with it every other history.
- **Cause.** After a failed sync, the origin's delivery log compares that file with its current one. The test double was a struct with a function in it. The program's files are pointers, so users were not affected.
- **Fix.** `disktest.Intercept` returns pointers too.
- **Test.** `TestInterceptedFilesAreComparable`

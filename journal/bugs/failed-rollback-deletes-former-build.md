# A rollback that failed once deleted the former build

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** A full disk, or a stop during the rollback's trial, left the member on a build without a coordinator for good.
- **Cause.** The rollback wrote another copy of the program, and removed `former-VERSION` on every path.
- **Fix.** It tries and renames that copy itself, and keeps it after a failure, so that the next start resumes the probation.
- **Test.** `TestRollbackNeedsNoSpaceAndCanBeRepeatedAfterAStop`.
- **Cost.** After a failed rollback, the next attempt needs a new start. Windows still writes a copy, and keeps the former one only after a stop: it resumes a probation at every restart, which would loop.

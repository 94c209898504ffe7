# One online-only file paused the whole download

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** While OneDrive did not run, the read of one finished film failed with error 362, and no other file arrived.
- **Cause.** `IsInaccessible` lacked the `ERROR_CLOUD_FILE_*` codes.
- **Fix.** It has them, and those of a virus scanner and of one corrupt file.
- **Test.** `TestErrorsOfOneFileAreInaccessible`, under Wine with the documented codes.
- **Cost.** None.

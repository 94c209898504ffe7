# A failed read of the identity made downloads the member's own

- **Found by** a model that tested the fixes of 0.5.0 and wrote none of the code.
- **Symptom.** After `ESTALE` during a correction, the former cut stayed as `NAME (edited)`.
- **Cause.** Only listed errors counted as transient. Any other meant "no identity", which names another, empty written list.
- **Fix.** Every system error is transient unless it describes the file (absent, denied, no regular file). For the identity, a denial is transient too.
- **Test.** `TestFailedReadOfTheIdentityDisownsNoDownload`
- **Cost.** None.

# A second machine's commands dialled with revoked keys

A model that tested 0.5.0 and wrote none of the code found it. After `key revoke DIR`, a laptop that had joined the bucket revoked a member. It exited with 0, and the server never got the entry.

**Cause:** the laptop kept the keys that it had derived, and the refusal was logged at debug level.

**Fix:** a command with the operator key derives a valid key in memory, and repeats the exchange if a refusal brings the revocation. The next writer replaces the files, which also completes an interrupted `key revoke`. Replacing them in every command was rejected, because a lookup would then write keys and need the lock.

**Test:** `TestDeliveryHistories`.

**Cost:** None.

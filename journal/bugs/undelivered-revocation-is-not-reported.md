# A revocation that no server had was reported as passed on

A model that tested 0.5.0 and wrote none of the code found it. With the log in a bucket and a server with only its keys, `revoke` and `takedown` ran during a restart, exited with 0 and warned of nothing. The revoked member then completed.

**Cause:** the warning guessed that servers read the storage: from a bucket, a state directory (which a total also creates), loopback addresses, or the absence of a pack.

**Fix:** [one exchange at every contact](../log-delivery.md). Every command names each server that has not confirmed, whatever the set-up.

**Test:** `TestEveryCommandDeliversTheLogAndNamesTheOtherServers`, `TestDeliveryHistories`.

**Cost:** One line on standard error for each command before the first server runs.

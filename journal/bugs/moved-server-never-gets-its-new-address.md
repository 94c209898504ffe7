# A server with only its keys never learned of its new address

The model that reworked the delivery found it by reading, and confirmed it with the test. After `apply` changed every address of the only server, that server stayed at the former ones, and no command could reach it again.

**Cause:** a command delivered only to the addresses of the catalog that it had just signed.

**Fix:** it first gives the log to each server that has answered at an address which it has removed.

**Test:** `TestChangeOfEveryAddressReachesTheServerAtItsFormerOne`.

**Cost:** None.

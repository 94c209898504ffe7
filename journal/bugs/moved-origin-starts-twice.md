# An origin that moved could start twice

- **Found by** a model that ran the tests with [injected delays](../intermittent-failures.md): `TestSecondProcessOfAMovedNameWaitsForTheFirst` failed once.
- **Cause.** A process whose entry got a new address first confirmed its former address, which let the origin start, and then signalled a goroutine to restart the roles. The origin served, closed its port again and reopened it.
  A second process of the same name that asked in that gap took the first to be off, and used the share too.
- **Fix.** The roles are cancelled directly, before the confirmation. The origin starts once, and the gap of the move itself ends before the origin has a rate.
- **Test.** That test, unchanged, and `TestMovedOriginHasNoShareUntilItsRolesAreCancelled`, which checks the order directly.
- **Cost.** None.

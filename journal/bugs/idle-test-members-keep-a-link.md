# The test of a revocation without servers failed now and then

- **Found by** a model that changed the coordinators' random draws, after which it failed 12 of 40 runs instead of 1 of 30.
- **Symptom.** One or two pairs of members lacked the catalog after two minutes.
- **Cause.** The test, not the product. Two members that dialled each other at once had two connections, and it closed only one when it made them idle. A member with a partner does not poll while it believes itself registered.
- **Fix.** The test closes every connection. With the unlucky draws it then passed 100 of 100 runs (simulated).
- **Tests.** `TestRevocationSpreadsWithoutServers`

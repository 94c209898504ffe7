# Patches timed out when they were nearly sent

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** 199 of 200 members gave up on a patch of 89 kB with most of it received, and traded instead. A newcomer waited 500 s for its first piece.
- **Cause.** The limiter sent all patches in turns, so all ended together, after a timeout that allowed for no headers or handshakes. Each piece was one stream among all those.
- **Fix.** Patches [leave in order](../large-writes.md), and the server states each member's time. Pieces get a quarter of the budget meanwhile.
- **Cost.** A member whose origin fails during its wait notices that only when it returns.
- **Tests.** `TestEveryMemberGetsTheLargestPatchWithoutTrading`, `TestPatchesAndPiecesShareTheBudget`

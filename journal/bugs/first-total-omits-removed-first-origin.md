# A first total left out a removed first origin

A model that tested the servers and wrote none of the code found it. The first of two origins was removed, and then a first total was signed. Both together sent 150% of it.

**Cause.** Only the first origin [kept the others' counts](first-total-omits-stopped-origin.md).

**Fix.** Every origin keeps them while no total is signed.

**Test.** `TestFirstTotalIncludesARemovedFirstOrigin`

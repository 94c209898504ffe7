# An upgrade forgot the second origin's count

A model that tested the servers and wrote none of the code found it. Under e5322c3 each origin counted its own share of the total. After the upgrade the first took the whole remainder before the second had reported, and 148% was sent.

The first origin now counts each other origin's share as leased until that origin reports its converted count. Requiring a new total was rejected, because the counts exist. The cost: the share of an origin that never returns stays counted until a new total. Test: `TestSharesOfFormat1CountUntilTheirOriginsReport`.

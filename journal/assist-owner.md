# One owner for each allowance

## Problem

The assist limit, each member's tenths and the parts of the first copy were divided by the current shares. A half of the limit [could not cover](bugs/second-origin-denies-assist.md)
a shortfall that the whole did, and new shares [renewed a tenth](bugs/new-shares-repeat-the-tenth.md) and [moved delivered pieces](bugs/restart-after-new-shares-resends-pack.md).

## Assist

Only the last option was built.

| Option | Result |
|---|---|
| A named member divides its shortfall among the origins | Each commits a part without knowing that the others can, and both grant from one list of candidates. It leaves the tenth open |
| Origins exchange each member's count | Up to 120,000 counts in a poll, and still twice the tenth during a partition |
| The first origin assists, and another does while the first is down | An origin cannot tell a dead one from a partition, so both could spend the remainder |
| **Only the first origin assists** | It already owns the total. Its rate is rarely the limit: half of the brief's budget sends the default limit of one copy in 80 minutes of the 36 hours. While it is down, nobody is assisted |

## The first copy

Storing each version's range would fix the restart, but not a correction after new shares. Keeping the range for all versions would make an origin that has been lowered to 1% seed half of a
wholly new version. So each piece keeps its origin, by hash, and new pieces follow the current shares. Two cases drop that division, because it would leave pieces to the slower samples:
nothing has been delivered yet, or an origin has been removed while the first copy runs.

# One owner for each allowance

## Problem

The assist limit, each member's tenths and the parts of the first copy were divided by the current shares. A half of the limit [could not cover](bugs/second-origin-denies-assist.md)
a shortfall that the whole did, and new shares [renewed a tenth](bugs/new-shares-repeat-the-tenth.md) and [moved delivered pieces](bugs/restart-after-new-shares-resends-pack.md).

## Assist

Only the last option was built at first.

| Option | Result |
|---|---|
| A named member divides its shortfall among the origins | Each commits a part without knowing that the others can, and both grant from one list of candidates. It leaves the tenth open |
| Origins exchange each member's count | Up to 120,000 counts in a poll, and still twice the tenth during a partition |
| The first origin assists, and another does while the first is down | An origin cannot tell a dead one from a partition, so both could spend the remainder |
| **Only the first origin assists** | It already owns the total. Its rate is rarely the limit: half of the brief's budget sends the default limit of one copy in 80 minutes of the 36 hours. While it is down, nobody is assisted |

## Passing on the counts

A fixed owner was the wrong guess. Testers found that [a small first share denied assist](bugs/small-first-origin-denies-assist.md), that [members of 0.5.0 did not ask it](bugs/former-members-get-no-assist.md),
and that the operator [changes the first origin too](bugs/new-first-origin-repeats-the-tenth.md). So the owner must be able to move.

| Option | Result |
|---|---|
| Undo the change | A named member is again denied with the runbook's two equal origins |
| Every origin assists, and asks the first for each commitment | It has the whole budget, but a new first origin still needs the counts, so this is a second mechanism |
| The other origins lend the first their rate | Its machine may have no faster link, and it leaves the tenth open |
| A new owner deducts the highest former count from every member | One member with a whole tenth would end assist for all |
| **The largest share owns, and the others copy its counts** | One mechanism closes both. The size that I had feared is no obstacle: only assisted members have an entry, of at most 12 bytes, and each has cost a piece. 120,000 entries are copied every 36 s at 20 MB/s (calculated) |

The copy is whole each time and merged by the maximum, so it needs no cursor, and a repeated or lost one does no harm. A silent origin does not block a takeover, because it may be the reason for it.

## The first copy

Storing each version's range would fix the restart, but not a correction after new shares. Keeping the range for all versions would make an origin that has been lowered to 1% seed half of a
wholly new version. So each piece keeps its origin, by hash, and new pieces follow the current shares. Two cases drop that division, because it would leave pieces to the slower samples:
nothing has been delivered yet, or an origin has been removed while the first copy runs.

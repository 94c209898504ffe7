# Servers' copies of the change log

## Problem

A second server had to be given the operator directory by `rsync` after every command. Until then it knew the new catalog, from the other servers, but not the pack records, and called itself outdated.
A restored backup could get back only what fitted in a catalog.

## How an entry reaches a server

| Option | Why it is not enough alone |
|---|---|
| Servers poll the storage | The default storage is a directory on one machine |
| Servers poll each other every second | At about 2 kB an exchange, four roles would spend 2 GB a day on nothing |
| The command sends it to each server | The command can be killed, or reach only some |
| Servers forward each change | A server that was down misses it |

All four are used, the second at its existing interval of 5 s or more, as one more field in the status. The command's delivery comes first because it is ingress, which is free: a forwarding server waits 250 ms, and then usually finds nothing missing.
A server that starts asks all others for their heads, but pulls from one at a time; pulling in parallel would have paid for the snapshot once for each server.

A transfer goes one way. A symmetric exchange was drafted first. But to avoid getting one snapshot from several senders, the receiver has to hold something from its request to its end, and two servers that each held theirs while waiting for the other would deadlock.
Now the receiver only remembers which heads are arriving, and declines those from senders that pay.

## A server with nothing but its keys

Keys have no addresses, so `pollen key issue` writes the current catalog beside them. The first version refused to start when no other server answered. That left the commonest case needing a copy by hand: one server, and the operator on a laptop.
An existing test, in which an origin runs without its records until they return, failed for the same reason. Now such a server listens, so that any command can deliver the log, and refuses members until then: its catalog may predate a revocation.

## A member with the only catalog of a branch

"Newer" was to be just the highest (epoch, index). For servers it is. For a member that would be a loss: after a recovery that missed a takedown, the recovered catalog is higher, and every member would drop the last record of that takedown and fetch the film again.

| Option | Result |
|---|---|
| The member takes the highest | Takedowns, revocations and corrections of the lost branch vanish unseen |
| It takes the highest, and offers the former one | The offer is lost if the member restarts first, and meanwhile it goes back to the older pack |
| **It refuses a catalog that takes something back, and offers its own** (chosen, as before) | It stays on its catalog until the next `recover`, and the servers say so |

That check is 15 lines, and needs no history. It cannot see a hold or a removal from a group, so after each change of epoch a member also offers its former catalog once. That offer was at first in memory only, so a restart before the member reached a coordinator lost the hold.
The catalog is now saved, and offered after each start (`TestFormerEpochCatalogSurvivesARestart`). Only the last former epoch's is kept.

Servers keep such a catalog beside the current one, without merging anything, so `Merge`, `History` and the table of settings went: about 610 lines.

## Measured

Real processes on loopback, on a busy machine, with a budget of 10 MB/s for each origin. With 120,000 addresses the snapshot is 6.1 MB. `invite` of that list took 1.8 s and one erasure 0.3 s, both including the delivery to two servers.
An origin whose state had been deleted was ready after 604, 628 and 635 ms. An entry that no command delivered was saved by the second server after 0.2 s in one run; the waits on that path add up to at most 1.25 s.

## Costs

- An origin on another machine now learns of a correction at once, and so stops serving the former version before its files have been copied. Before, a command held the catalog back if that was possible, but the first server forwarded it within 5 s anyway.
- A server that a spent total has stopped does not poll the bucket, because a request is egress.

## Tests whose contract changed

| Former | Now | Why |
|---|---|---|
| `TestSmallerCorrectionIsNotDeliveredBeforeItsFiles` | `TestCorrectionReachesAnotherOriginWithItsPackRecord` | Servers follow every change |
| `TestMembersFailOverFromAnOriginWithoutTheirPack` expected an origin without a correction to be "outdated" | It expects the alert to name the file that was not copied | The origin has the log, and lacks only files |
| `TestRolledBackOperatorMachineAsksTheServers` expected a refusal | It expects the image to take the server's entries and sign after them | A directory that is only behind catches up |
| `TestMergeSupersedesEveryFork`, and the merge in `TestStaleCatalogCannotDropATakedown` | `TestHolderKeepsOrphansUntilTheLogCoversThem`, `TestMergeIncludesBothBranches` | Catalogs are no longer merged |
| `TestHolderKeepsOnlyNewerAndConflictingCatalogs` expected the highest pack version of any held catalog | `TestHolderKeepsNewerAndConflictingCatalogsFromBeforeTheLog` | The highest catalog is followed as it is |

A review found each replacement to be as strict, for a contract that was changed on purpose. None showed what members get while an origin lacks a correction's files.
`TestLimitOriginWithoutACorrectionsFilesServesOnlyTheUnchangedOnes` now does: every unchanged file, and the rest once it is copied. Serving the former version would add only the files that the correction withdraws.

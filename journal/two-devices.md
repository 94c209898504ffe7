# One invitation on devices that alternate

A pair passes its bound only if both members lack the same swap and one of them does not know it. Testers showed three ways in which a member with
two devices did not know, each with a balance of 4 on real processes. The histories had missed all three: their second device always had an empty disk, and traded only while the first was stopped.

## Whose position is it?

A ledger listed 32 processes, and took every lower counter for its own.

| Option | Verdict |
|---|---|
| Start each counter from the time | A clock that was once in 2099 makes the ledger blind for good |
| Put the ledger's ID into the position | Chosen for the partner, which sees only 32 processes. It misses a copied state directory, which has the same ID |
| A new ID for each copy or loss | The ancestors' positions then look foreign once they are pruned, so it needs a list again |
| A Bloom filter of the pruned processes | Each false positive is a missed loss |
| Keep 2,048 more processes outside the header | Chosen for the ledger's own checks. The header is in every batch, so they are a separate entry that only snapshots repeat |

The ID is in the counter and not in the random number. Every new position is then above every counter of an earlier release, so a migrated ledger is blind only to positions of 0.5.0.
The file keeps version 5, because a member that goes back from a failed update must still open it.

## One loss or two?

| A higher position of a lost process | Verdict |
|---|---|
| Is the same loss | Released, and wrong for a device that sleeps |
| Is always another loss | Safe. But the marker, the coordinator and each partner name different positions of one rollback |
| Is another loss if any record has changed since | Chosen. While every record is stale, a further loss changes no decision |

## For how long is a ledger verified?

| It becomes unverified | Verdict |
|---|---|
| Whenever the registration ends | The testers' proposal. After a coordinator's crash all its members would refuse each other for a minute, which the brief forbids. It also misses a cut that is shorter than the registration's timeout, up to 4 minutes for an idle member |
| When the network monitor reports a resume | That takes 25 s of sleep and up to 3 s more, and the engine dials first |
| When the last answer of a coordinator is old | The same freeze in an outage |
| After a pause, checked at the moment of the handshake; and after a query without an answer | Chosen |

The query is sent only where this member's record alone would bound the pair, so plain trading costs none. For a partner that is merely unverified it is sent only by a member without
sessions. After a regional loss of power every handshake would otherwise cost a query (computed: 120,000 members with 20 sessions and 250 bytes each are 30 s of the budget), and in an
outage each failed query would make one more member unverified.

That leaves a member whose two devices run at once, one of them without a coordinator, and whose partner has a loss that it does not know of. The exception in the protocol names it.

## The history

`TestAlternatingDeviceHistories` needs no crash at a balance of exactly 2: any block between the two is a violation. Its first version changed devices with open swaps, which exhausted the pair after two or three turns.
Of its 24 seeds, 18 failed on 0.5.0 (simulated).

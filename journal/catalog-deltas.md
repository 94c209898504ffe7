# A catalog for 1,200,000 members

## The problem

Every change sent every member the whole catalog, from the paid budget. The catalog had 60 KiB, so revoking a tenth of 1,200,000 members was refused, and a member confirmed takedowns and keys in one word of 64 bits.

The figures are simulated, with the product's servers and discovery service and 2,000 members online, of which a third are public (`documents_test.go` in `systemsim`), unless they say otherwise.

| Before, with 120,000 invited, a tenth revoked and a group of 5% | |
|---|---|
| One revocation, for each member | 12.3-12.8 kB, for a catalog of 11.7 kB |
| A new member | 14.8 kB |
| Polls among three coordinators and an origin | 25 kB/s |
| A revocation that one idle member behind NAT knows, without servers | Reached nobody. Those members had never traded, so their address books were empty too |
| Requests for a key in the last 30 s before its release, for 1,200,000 invited | 101% of the budget; 168% by calculation at the shortest interval |

## Options

| Option | One revocation | A new member | Verdict |
|---|---|---|---|
| A signed list of revocations beside the catalog | Small | The whole list | It helps no other change, and is a second document whose order against forks needs rules. Not built |
| Parts under a signed root, fetched when needed | The root and one part | The root, and its own part | Over 30 callers would have to handle "unknown". `Supersedes` and the merge of an orphan need whole sets, and a part that only a lost branch had may be gone. Not built |
| A member shows a proof that it is not revoked | A new proof for everybody at each change | One proof | The servers must make 1,200,000 proofs for each revocation. Not built |
| **The whole catalog, as a delta, and large ones from members** | 100-250 bytes | Three addresses | Chosen. The signed bytes stay one unit, so no rule for forks, recovery or storage changed. It covers keys, amendments and every later field |

Its cost falls on public members: a catalog of 120 kB for each new member, divided by the public share. With a quarter public that is 0.5 MB each, by calculation.

## What each change gained

**Sets in blocks.** Under DEFLATE one more member moves every later bit, so no delta is short. Rice codes in blocks of 1,024 numbers, padded to bytes, keep a change within 131 bytes.

| Random share of 120,000 | Huffman-coded differences, bytes | Blocks |
|---|---|---|
| 1% | 1,407 | 1,472 |
| 5% | 4,453 | 4,681 |
| 10% | 7,187 | 7,454 |
| 50% | 15,062 | 15,394 |

A run of consecutive numbers now takes one bit each, where DEFLATE took almost nothing. A flag for full blocks would have kept that. It was left out because a group could then grow
fortyfold by removals, which the room reserved for revocations could not bound.

| Change | Gain |
|---|---|
| Deltas | One revocation: 12.5 kB to about 240 bytes for an idle member, whatever the catalog's size |
| Partners tell each other, and confirm | One acknowledgement of 66 bytes instead of that push |
| Offers of sources | A new member: 14.8 kB to 3.4 kB with 60 members. Revoking a tenth of 1,200,000 cost about 40 copies for ten coordinators |
| Digests between servers | Polls between one coordinator and a combined server: 9.3 to 2.0 kB/s, which is their handshakes |
| Polls in both directions, and four at once after news | Idle members without servers: 73 s for the last of 2,000 |
| Requests around a release paced by the budget, and polls every 8 s after it | 101% to 27.5% of the budget with all other traffic, and p99 from 76 s to 13 s with three of ten coordinators silent |

The delta coder is 80 lines of its own. `protocol/delta` works on chunks of 4 KiB, which exceeds the whole allowance. zstd with the base as its dictionary was not tried.

## Wrong guesses, and bugs that the measurements showed

- **"Polls between members cost no egress."** A member behind NAT takes the end of traffic from other members as a sign of a new address, and asks a server 2, 4, 8 and 16 s later. Each poll restarted that: 8.4 bytes a second for an idle member,
  which is half of the budget for 1,200,000. Earlier tests had no address books, so nobody polled. A poll no longer counts as traffic, and the rate is under 1.5.
- **Each new document drew the delay of the request for keys again.** For a quarter of the members the new delay had already passed, so they all asked at once. The stream announcement did that every four minutes.
- **Confirming at once** would send 79 MB of acknowledgements in the 3 s that gossip takes, which no token bucket can hold back. Confirmations are therefore spread, and the coordinator waits for that long.
- **The revoked tenth** must learn of it too, and nobody accepted their connections. From the servers that is 9 GB. Members now answer their polls with the catalog alone. They are told no new address.
- **Pacing by the invited.** With 9 of 24,000 online, nobody asked the only coordinator for minutes after it had lost power (catalog history 399). Pacing by the number online was rejected, because a restarted coordinator
  understates it just when the budget is short. Four sentinels for each coordinator cost 22 bytes a second.
- **"Histories 7009 and 7021 fail because polls leave out members in their backoff."** Those now come last, but the cause was another: idle members had restarted on new ports and never met again, and the check took refused dials for connections.
- **A member that had a correction just before its origin** slept for up to 18 minutes, at 1,200,000 members, before it asked for the patch again (histories 109 and 120).
- **200 embargoes with one release time** took about a minute on real processes, because each key verified all others again and was pushed alone.
- **An imitated swarm on a scaled budget** collapsed, twice: its own trading exceeded 17 bytes a second for each member, and then all who had arrived within 30 s tested their routers again ten minutes later. The test now lowers the budget once members are idle.

## Members that know nobody

The histories came to excuse a member that had exchanged no packets with the others, and any member that said it was unregistered. Without those excuses 5 of 200 catalog histories failed.

| Cause | Change |
|---|---|
| A registration named the last four members to register, which after a wave of restarts were gone | It names the last four that are connected, of 32 |
| Those were polled only if the address book had no other entry, however stale | They are always among the targets |
| Idle members of different coordinators never met | Coordinators exchange those four, and tell their sentinels. Telling every member would cost a packet each; making all poll the sentinels would send one home 5,000 polls a second |
| A member that has never registered waits for the retry spread, up to three minutes | None: that spread keeps the attempts within the budget. The check allows exactly it, and no longer trusts the member beyond that |

Every running member must again get a revocation within two minutes without servers, and 240 histories had no such failure.

## What remains

- Without any public member, the servers send each new or idle member a large update themselves. Members with partners still get it from those.
- A shop that revokes without a pause causes an amendment every 50 s. With 1,200,000 online that takes 8% of the budget if they trade and 29% if they are idle, by calculation. Two minutes and 5% cannot both hold.
- An entry of the change log has the whole catalog. At 120 kB, every 35th change is a snapshot instead of every 256th, and one of 1,200,000 addresses has 43 MB.
- A member that has no coordinator and knows no valid address of another, and whose own nobody knows, hears nothing until it registers again, which a large audience spreads over up to three minutes.
- The limits are now 1,024 takedowns and 1,024 embargoes. A report names each takedown that a period omits in 5 bytes, and 64 reports must fit one frame.

# An API for a ticket shop

## Problem

A sale was a command with the operator's key. Of 30 at once 18 failed on a lock, and each sent every online member a catalog. The change log had delegates and a table of requests, but nothing used them, and four things were missing.

## Who signs the invitation

| Option | Result |
|---|---|
| The API's server has the operator's key, and only the token is limited | Rejected: the one process that faces the internet could publish |
| The operator signs a stock of invitations in advance | Not built. It needs no new format, but takes 96 bytes for each, runs out, and cannot look up the members that a command has invited |
| A key that may invite only in its own block of numbers | Not built. A thief could not pose as anybody else, but a lookup of the 120,000 imported members would have no invitation |
| **A certified issuer, for any number** | Chosen. Its invitations are 155 characters longer |

A thief of that key can make the invitation of any member, so no check of numbers locks one out. A first design listed the issued ranges in the catalog at each revocation; it would have cost 10 bytes a range and stopped nobody.
There are two honest choices instead: keep the key's invitations, after a leak of the token, or end them all.

## How members learn of a refund

Members enforce revocations and groups among themselves, and a member fetches only the packs of its own groups. A change that only servers know would not have given a buyer the jury's pack. So the shop signs an amendment:
all changes of members since the operator's last catalog, and nothing else.

Reading the order of catalogs showed two ways in which that key could have done more:

- An amendment of the catalog before a hold, with a high index, would have been the highest catalog, and servers would have released. The operator's catalog now decides first.
- After the key's revocation, a forged amendment would have been kept as the catalog of a lost branch, whose revocations apply. It now counts as its base.

At 200 refunds a second, each batch would have sent 120,000 catalogs, so a coordinator spaces them to 5% of the budget. It ends a revoked member's session at once.

## A chain that only the operator could shorten

A delegate cannot write a snapshot, so it stopped after 65,536 changes, and a reader would have fetched each of them.

| Option | Result |
|---|---|
| Snapshots by the delegate | Not built. It cannot be trusted with the settings, and 12 MB every few seconds would go to every server |
| A bundle of the original changes | Not built. It saves the signatures, but a reader still decodes and applies a million changes |
| **A summary: one merged change that replaces the last ones, in sizes that double** | Chosen. It has no more rights than any change |

A reader may stand in the middle of what a summary replaces, so the merged change must be idempotent. `TestSummariesChangeNoReadersState` compares the writer, a lagging reader and a restarted server with a reader that has seen no summary.
It found one difference: a member that was added to a group and removed again kept an older record of a removal, because the merge had dropped the addition.
For the same reason an entry that exceeds the key's rights now loses only the excess. Otherwise one bad entry would have voided every sale in its summary.

The table of requests was a map, which each entry copied. It is now a list of bytes that only the shop decodes.

## Several writers

A command reads the log, works for 30 ms or more and then writes, and the shop writes every 25 ms. By calculation the command never wins, and it may be the hold of a film. SeaweedFS also stalls the loser of a simultaneous write for seconds.

| Option | Result |
|---|---|
| The command repeats only its append, after sales | Not built. It still races, and a snapshot cannot be repeated cheaply |
| One server forwards to the other | Not built. It needs addresses and trust between them, and does nothing for commands |
| **A queue of empty objects in the storage** | Chosen. A lone shop only lists it. Correctness never depends on it |

The first queue gave a writer 3 s, which a large import exceeds, so writers renew their objects. The second let only the first writer renew; 20 crashed ones would have cost a minute.

With two shops on SeaweedFS, two of three quiet runs had a p99 of 2 s: both had written at once. Two writers that drew the same number could each be first in their own listing (`TestSimultaneousWritersNeverShareATurn`), and
at its first sale neither knew of the other. A writer now joins again behind any later name, and a shop queues after an idle period. Six runs on a busy machine then had 155-260 ms four times, and 1 s twice, which is not diagnosed.
Queueing for every batch would be simpler, but takes eight requests instead of three, and a killed shop would nearly always stall the other for 3 s.

## A million entries

The worst log is a million single sales that no command has followed: about 50 summaries. On 4 cores of a busy machine `lookup` first took 2.9-4.4 s, and a server with a bucket over 2 s.

| Change | Its own gain |
|---|---|
| Labels of sales are joined as runs, instead of by a search and a growing slice | That was 0.43 s of 1.4 s on the main thread, by the profile |
| A server reads the bucket from the end of its own copy | It had read the whole chain again, until its timeout of 2 s |
| The check for a changed key column sorts only keys that are no addresses | `invite` of one address, together with building the index only once: 2.8-3.0 s to 1.8 s |

The rest is SHA-512 for the signatures, CBOR, and 0.5 s for the index of addresses. Each batch still copies the list of labels, which is why 200 sales a second keep about two cores busy across the shop and the server.

## What "confirmed" means

The storage alone would satisfy "the storage or a server's copy" only while the storage survives. So an answer also waits for every server that answers, over connections that stay open, and for at most 2 s. The API is a process of its own
for the same reason as a command is: a server's traffic is limited by a budget, which is zero before the first pack, when most tickets are sold.

A shop on a restored disk whose servers were down at its start never learnt of their longer branch, and confirmed revocations that they did not follow. It now takes a server's log whenever that answers
again, and refuses until a recovery (`TestShopOnARestoredDiskStopsWhenAServerShowsWhatItHasLost`).

## Linearizability

Two tests run eight API clients and two loops of commands against two real `shop serve` and two servers, and check the history with Porcupine. Clients give up after 20 ms, 1 s or 15 s, and repeat at a random server.
Each shop is killed and one is paused; one server returns empty, and one is paused and returns with an old disk. With SeaweedFS, the answer to every fifth entry is dropped, one shop is cut off, and the bucket is paused and killed with a write in flight.
At the end everything is killed just after five sales, the storage and one server's disk are deleted, and `recover` has only the other's. Every address is then looked up, and every confirmed request repeated.

| Storage | Operations | Attempts without an answer | Status 503 | Result |
|---|---|---|---|---|
| Directory | 802 | 396 | 3 | Linearizable |
| SeaweedFS | 880 | 787 | 264 | Linearizable |

A shop that confirmed without waiting for the servers, and sent to them once a second, failed the first test in both of two runs.

Both first failed in `recover`: the file `catalog` had an amendment, which the reader of former releases' directories could not parse. It now has the operator's catalog alone.

The seeded histories of backups, restores and forks also run with a shop, its summaries and revocations of its key. 400 seeds passed.

## Without the API

`invite` follows a ticket export. Which statuses mean "paid" differs between shops, and a guess would admit or revoke people, so each must be declared. A person with a refund and a second purchase has two rows, which a member list
would refuse as duplicates; here any valid row counts. A valid row does not readmit, because the operator may have revoked that person for another reason. A refund of an address that has been changed is refused instead of being missed.

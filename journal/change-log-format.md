# The change log: entries, snapshots and erasure

## Problem

Only the catalog was replicated. The roster, pack records and takedown paths were side files, so a restored backup lost them, and
sealed fragments of them were pressed into the catalog's 60 KiB. One log was to hold everything. That raised three questions: how a start stays quick, how an address
is erased from something immutable that several machines copy, and how two branches are compared when neither side has the old entries.

## Erasure

| Option | Cost of one erasure | Why not |
|---|---|---|
| A random key for each person, as an object | 1 delete | A CSV of 120,000 people is 120,000 writes, about 9 minutes at the 225 a second measured on SeaweedFS, and as many reads at each start. A sale becomes two writes that are not atomic |
| Those keys in files of a few thousand | Rewrite 1 file | It needs a second, mutable kind of object with its own agreement. Servers must copy it too, or a sale would survive without its address, and an old copy brings a key back |
| Keys derived from the operator's | Impossible | What can be derived cannot be destroyed |
| Sign the hash of the personal part, and overwrite the part | Rewrite each entry that names the person | Every copy must repeat the rewrite, and entries stop being immutable |
| Delete all entries before a snapshot | 1 snapshot, and up to a million deletes | **Unsafe.** A slow writer creates entry *n* again after its deletion, and is told that it succeeded |
| **One random salt for each snapshot** (chosen) | 1 snapshot, 1 delete | |

The first plan was a key for each person. But the log needs snapshots anyway, and a snapshot without the person makes every earlier personal part redundant. So it is enough to destroy one key,
that of all entries since the last snapshot, and the natural place for it is that snapshot. There is no key store, an import is one entry, and servers get the key by copying what they copy anyway.
The price is a whole snapshot for each erasing command, which can erase any number of people.

The salt cannot be in the entry, which is never deleted. So the snapshot is a separate object, written first, and the entry has its hash. That also made a snapshot an ordinary entry:
it needs no signature of its own, entry 0 and a migration are the same thing, and a snapshot whose writer lost the race has no effect.

No scheme reaches a backup, or a server that stays offline. In a bucket with versioning a plain delete only hides the object, so the delete names its version.

## Comparing branches

A server has only the newest snapshot and its changes. Asked whether it includes a backup's last entry, it had three ways to answer.

| Option | Result |
|---|---|
| Keep every entry everywhere | A new server reads a million objects before it answers |
| A version vector of (epoch, index) | Wrong if two branches share an epoch, as two disk images do. It infers what nobody recorded |
| **The snapshot lists each earlier entry's random ID** (chosen) | Exact, for 8 bytes an entry |

A merge is then a snapshot at the directory's own next index, in a higher epoch, with the IDs of both branches. The first design replaced the directory's entries with the winner's. That needs deletes, and a crash
between them would lose the restrictions that the merge is meant to keep.

Two mistakes were found while writing this:

- A catalog that only members had kept was first merged by adding its entry's ID. A server that came back later with that whole branch would then have counted as included, and its addresses would have been dropped. A merged catalog is now recorded apart from the IDs.
- A revoked delegate could sign on from before its revocation, reach a higher index, and even repeat the revocation's ID. So a revocation starts an epoch, and inclusion also compares positions.

## Delegates cannot write snapshots

A server that starts from a snapshot trusts its signer with the whole state, and cannot know whether that signer was revoked earlier. So only the operator signs snapshots. A delegate that writes alone can add 65,536 changes, and is then refused
until a command has run. A ticket shop that batches 20 times a second would reach that in an hour of full load. It will need either the operator's key on one server or a snapshot of its own changes only; neither is built.

## Start

`BenchmarkLoadMillionEntries`, real files on 4 shared cores, three runs: a snapshot with a million IDs and 40 MB of personal data, followed by the most changes that a command leaves (256), is read, verified and decrypted in
**100, 101 and 109 ms**. The million earlier entry files were not created, because a load never opens them (`TestLoadReadsBoundedNumberOfObjects`). Decoding the state is not included.

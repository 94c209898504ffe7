# Mistakes in publishing

## Problem

Publishing a subdirectory by mistake withdrew every member's films within seconds, and publishing the right directory
again restarted every download. A half-copied film could be signed, and a volume's trash went to every member.

## What needs confirmation

| Measure of a loss | Outcome |
|---|---|
| Pieces whose hash is no longer in the pack | Rejected on paper: a short run of files that only shifts counts as lost, and so does all of a mistaken version when it is undone |
| Sizes of removed and resized files | Rejected on paper: it misses a replacement of equal size, and counts a whole film for one appended byte |
| A hash for each file in the pack file | Rejected on paper: every byte is hashed twice, a film on one core, and released pack files have none |
| Read the old pieces from the new files, in the old layout | Chosen. Pieces inside an aligned file are compared by hash, so a correction reads about one piece for each file |

The price is that a small file edited without a change of size cannot be told from its neighbours.

The first threshold on the count of files was a quarter, like that on bytes. An existing test refuted it: withdrawing one
film with its stills is 16 of 60 files but a tenth of the bytes, an ordinary correction. It is now half. Moves count,
because publishing the directory that holds nearly all the bytes loses few of them and changes every path. A move back to
a path of an earlier version does not, so undoing that mistake needs no confirmation.

## Undoing

Three things must remember the earlier version: the member (its data), `publish` (its layout) and the origin (that it was
delivered). The third was not in the first plan. The delivery log kept the hashes of one version, so the origin would have
dealt a whole copy to members that needed nothing: 257 of 257 pieces in `TestRestoredVersionIsNotAssignedAgain`.

Choosing one earlier version as the base was rejected on paper. If a version drops one film and adds another, the repair
needs the alignment of both, so each run of files takes it from the most similar version that has it.

Real processes on one loaded machine: two complete members, 2 GB in 216 files, of which the mistaken version kept 80 MB.
The figures are the origin's egress.

| Build | Undo | Undo with an edited subtitle |
|---|---|---|
| Layout and delivery log, but members retain nothing (one run) | 2.02 GB, 22 s | 1.97 GB, 21 s |
| All three (two runs) | 6.3 kB, 2 s; 4.9 kB, 3 s | 3.4 MB, 13 s; 0.8 MB, 2 s |

In the run of 13 s a survey took every piece for lost, probably because the members were still moving files on a busy
disk. Only about ten more pieces were sent.

## Files that are still being copied

Comparing sizes before and after hashing missed a preallocated file, and an upload that paused for the length of the hashing.

| Evidence | Decision |
|---|---|
| Modification and change times | Used. Refusing any recent file would break every script that writes and then publishes, so `publish` waits until the newest is 2 s old |
| Descriptors under `/proc` | Rejected on paper: it sees only the same user's processes in the same container |
| A read lease | Used. It sees every local writer, but needs the file's owner, and network mounts refuse it for other reasons |
| Holes in the file | Rejected on paper: compressing file systems and sparse test packs have them |
| Zeros at the end | Needs confirmation and is not refused, since a disk image can be like that |

None of them sees an upload that has stalled with the file closed, so the origin scans the source too. It trusts files
older than the version, because hashing 48 GB at each start and correction would compete with the first copy.

The checks cost time: 60,000 files of 3 kB on tmpfs took 2.4 to 2.6 s, against 0.8 s before (three runs each,
alternating). The guess was that matching about 55 patterns against each name was the cause. A test of the first byte
before each match gave 2.1 to 2.3 s and was removed again; the rest is presumably the added system calls.

## Exclusions

Patterns are a key in `pollen.toml` and not a flag. A flag that is forgotten in one correction would send the excluded files
to every member.

## Reading the pack once

`publish` read every file for its digest, and again for the piece hashes, because the layout of a renamed file and the key of an embargoed one depend on the digest. It now lays the files out without digests,
computes both hashes in one read, and reads a piece again only if its extents then differ or a file in it is encrypted. A file that is declared for an embargo, or was encrypted before, is left out of the first piece hashing.
The comparison with the previous version no longer reads files whose digests are equal.

Real processes on a quiet machine with 32 cores, sparse files that are not in the page cache, three alternating runs:

| | Before | After | libtorrent, SHA-1 |
|---|---|---|---|
| 48 GB in 6,000 files | 12.1-12.9 s | 9.8-10.3 s | 43 s (one run) |
| Its CPU time | 292-300 s | 218-232 s | |
| 8 GB on four cores | 4.6-4.9 s | 4.2-4.4 s | 7.2-7.3 s |
| Bytes read, in copies | 2.06 | 1.06 | |

The 0.06 is the check for an unfinished copy, which reads the last MiB of a file that ends in zeros, as these do. Sparse files cost the disk nothing, so these runs show only the CPU's part. On a disk that is the limit, and with a pack larger than memory, the time
should halve; that was not measured. On four cores the limit is two passes of SHA-256 over each byte. Deriving the digest from the block hashes would save one, but takedowns and members' written lists store today's digests.

# Fetching only what a correction changed

## Problem

A new title moves every byte of a film by a few bytes, so no piece kept its hash or its offset. Each member fetched 182 MB for a film of 181 MB, and for a film of 4 GB
120,000 members would trade 480 TB. The publisher has usually overwritten the earlier file. The targets were 2 MB for a title and 3% for a subtitle track.

## How much is unchanged

Calculated from real files: a noise film of 181 MB and 120 s, edited with ffmpeg (MP4) and mkvmerge (Matroska), with 28 subtitles. The figures are MB of new bytes. A list of the chunks
would add 0.03, 0.26 and 1.06 MB at 12 bytes each. The last column is measured: all loopback bytes of one real member and its server, in one run.

| Edit | Exact copy list (xdelta3) | Content-defined chunks of 256 KiB | 64 KiB | 8 KiB | 2 KiB | Built |
|---|---|---|---|---|---|---|
| MP4: title | 0.016 | 0.25 | 0.07 | 0.06 | 0.03 | 0.17 |
| MP4: subtitles | 0.021 | 9.5 | 2.4 | 0.37 | 0.11 | 1.7 |
| MP4: cut scene | 0.016 | 3.8 | 0.93 | 0.18 | 0.08 | 1.3 |
| MP4: other audio | 1.0 | 181 | 162 | 32 | 9.6 | 50 |
| Matroska: title | 0.001 | 3.0 | 1.9 | 0.31 | 0.12 | 1.5, later 0.8 |
| Matroska: subtitles | 0.003 | 19 | 6.6 | 0.92 | 0.26 | 2.6 |
| Matroska: cut scene | 0.002 | 22 | 6.9 | 1.0 | 0.29 | 2.3 |
| Matroska: other audio | 1.0 | 165 | 66 | 10 | 3.6 | 16 |
| MP4 to Matroska | 0.044 | 180 | 162 | 33 | 9.9 | 50 |

Chunks of 64 KiB would have met the target for MP4, and missed it for Matroska.

## Options

Only the last was built. The others were rejected on paper, with the figures above.

| Option | For | Against |
|---|---|---|
| An exact copy list from the publisher | 10 to 1,000 times smaller | It needs the earlier file, so `publish` would keep a second 48 GB, or fail exactly when the film was overwritten |
| A copy list from chunk hashes that `publish` stores | No earlier file | 72 MB of hashes in each version's record at 8 KiB, a third pass over every byte, and nothing for packs that are already published |
| Either list as extra pieces of the pack | It is traded like any piece | The root would depend on the history. One list for each earlier version. Members without a base fetch it for nothing or need a second kind of "complete". It holds film bytes outside the film, which a takedown, an embargo and a group must each reach |
| Either list as a swarm of its own | Small pieces | The same, and a second content for coordinators, origins and the catalog |
| The receiver names the chunks that it has | 2 KiB is possible: 6% instead of 28% for other audio | Its reply confirms guesses about the earlier file. The edges of a piece need chunks of any length, and a partner could then read that file byte by byte. A hash collision would also look like an invalid block |
| **The sender lists fingerprints, and the receiver names the blocks that match the signed proof** | No stored state, no new pieces, any earlier version, and no reply that depends on an unsigned byte | 16 KiB for each edit, and about 2 kB and one round trip for each offered piece |

A block's hash was already in the proof, so a fingerprint only has to suggest an offset, and 32 bits suffice. Chunks are 2 KiB plus 4 KiB on average, which gives a block two or three.
restic's chunker finds them. The unit of trade stays the piece, so the ledger and the audit did not change.

## What each part gains

Real processes on a loaded machine, pieces of 256 KiB, one run each. The figures are loopback MB for each member, and in brackets what the origin sent. Six members had a budget of 20 MB/s.

| Build | Title, one member | Six | Subtitles, one member | Six |
|---|---|---|---|---|
| bf0ac614 | 182 | | 182 | 183 (187) |
| Only whole pieces at the same distance from the end | 0.88 | 0.60 (2.0) | 182 | 182 (184) |
| Only delta transfers | 1.25 | 1.44 (1.3) | 1.74 | 4.29 (1.9) |
| Both, and the import of the neighbours of a matched piece | 0.17 | 0.17-0.35 (0.5-0.8) | 1.69 | 0.95-1.73 (1.9-2.1) |

With other audio, six members got 50 MB each and the origin sent 50 MB, so the changed bytes travel by barter.

| Further change | Before | After |
|---|---|---|
| A receipt reports the imported pieces after it as skipped, and waits up to 1 s for that import. Origin's MB for a Matroska title; for an MP4 index that moves to the other end | 1.43; 1.1 | 0.70; 0.14 |
| The table's unchanged pieces are seeded again (below). A title with pieces of 16 KiB | 192 MB | 0.52 MB |
| No reply for a file's piece until the table is whole. Origin's MB for a title and for subtitles of a 4 GB film | 3.2; 36.5 | 1.1; 35.8 |

## Wrong guesses

- **That delta transfers alone would keep members without a base in the trade.** They do only until the others are complete, which takes seconds, and meanwhile the others upload whole pieces for them. So the local import costs
  those members little. They are a late cohort for that film: two new members beside four complete ones cost the origin 203 MB for a pack of 201 MB, and finished in 10 s at 20 MB/s.
- **That the first measurements covered large films.** Above 2,700 changed pieces the table's patch exceeds 90 kB, and the table is traded. The origin counted its unchanged pieces as delivered, although no member keeps
  a piece of an earlier table. So nobody had the table until the first copy had ended, and a lone member fetched the whole film. That showed only with pieces of 16 KiB. `TestUnchangedTablePieceIsSeededOnceForAMemberWithoutATable` covers it.
- **That the import would outrun the origin.** An origin offers pieces in order, at its budget, and so stays ahead of an import that follows it. For subtitles a lone member still gets an offer for most pieces, which is two thirds of its 1.7 MB.

## The former film

A replaced file used to be hidden as soon as the table arrived. It now stays as an occupant, the state that a locked file already had, so moves, edits and crashes needed no new case. `replaced.json` records which occupants
stay by choice, with the digest and version that a takedown needs. The limit of 256 files keeps a correction of thousands from syncing directories for each.

## Tests

`TestRemuxHistories` adds such corrections to the histories. `TestCorrectionTransfersOnlyChangedBlocks` counts the bytes of five cases, and reads the film every 100 ms meanwhile.

With real processes, five kills during one correction each left the former film at its path, and the member fetched 3.1 MB in all. A member that bf0ac614 or e5322c3 had completed fetched 2.0-2.2 MB for the subtitles.
On a disk with 120 MB free the base was deleted once the new film had filled the disk, and a title cost 65 MB. Freeing the base piece by piece would avoid that, and was not built.

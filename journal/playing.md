# Playing a film while it downloads

## Problem

A film at 79% could not be played. Putting it first fetches its rarest pieces, so its first seconds arrive last: a player started after 181 s at p90.
With an uplink of 1.5 times the bitrate, swaps bring 1.38 times the bitrate, and each piece must be paid with one that its holder lacks.
The targets were a start in 15 s and a seek in 10 s at p90, under 0.5% of the time stalled, and at most 3% of stretch and 0.2 origin copies when a third of the members play one film.

## Serving

| Question | Options | Choice |
|---|---|---|
| Where bytes come from | The partial or final file; `Store.ReadPiece` | The latter. It verifies, and already handles renames, the spool and both forms of an encrypted file. No handle blocks a move or a takedown |
| Two versions in one playback | An ETag with `If-Range`; a redirect to a versioned address; the version in every address | The last. ffmpeg and VLC are not known to send `If-Range`, and a player may return to the address from before a redirect |
| Waking a reader | A signal from each of store, catalog, key and peer; a poll | A poll every 25 ms, which only a waiting reader makes |
| The bitrate | Record it in the file table; read the container | The container. It needs no new format, works for published packs, and gives the time of each byte. In the test's film the first quarter has 82% of the bytes |

`mp4.Probe` makes an object for each sample from a count in the file, so the chunk tables are read with the library's box decoder instead.

## Policies, simulated

The fluid simulator has no queue in a pair, which turned out to be the problem, so the unmodified programs ran on the simulated network. Commit 92e5ca45 has every policy behind an environment
variable, and `TestViewingComparison`. 30 members, 40 ms, pieces of 128 KiB at the festival's 0.37 s each, and the timers of a pack 40 times as large. Eight members hold the film, and ten begin to play it
within 20 s, with a seek every 20 s. A player starts with 2 s. One run each; equal settings differed by up to a factor of two in stalls.

| Policy | Start p90, s | Seek p90, s | Stalled |
|---|---|---|---|
| The film first, rarest first (seeks every 35 s) | 181 | 0 | 11% |
| In order (seeks every 35 s) | 12.2 | 13.3 | 18% |
| In order below a low buffer, two pieces for each supplier, the next pairs first on the uplink, and no other swap beyond its idle part | 10.7 | 8.2 | 8.8% |
| + one piece for each supplier | 9.5 | 6.3 | 4.4% |
| + only the next 8 pieces count as urgent | 10.1 | 6.2 | 3.1% |
| + the first read waits for a buffer | 9.2 | 8.0 | 2.8% |
| + the member tells every supplier that it waits, and repeats an overdue request | 11.6 | 9.0 | 1.8% |
| The same with 14 holders | 12.8 | 8.0 | 0.3% |

Each rule's own gain, as the share stalled without it, against the 1.8%:

| Without | Stalled |
|---|---|
| Refusing a waiting partner's swap | 12.6% |
| One piece for each supplier (two instead) | 3.4% |
| The limit of 8 pieces | 3.2% |
| Short rounds | 2.5% |
| The order on the uplink | 2.1%, which is within the noise |
| A shorter pause after a refusal | 2.4%, likewise. It was dropped |
| The second request | 1.3%. But with eight members cut off for 20 s, **20.3%** against 0.9% |
| The search for six holders, in two other seeds | 2.3% and 5.6%, against 1.3% and 3.8% |

Wrong guesses:

- **Members with the same beginning** were expected to be the limit. The first one was the queue: an ordinary member has 25 to 36 open swaps, which is 9 to 13 s of its uplink, and a pair's log is sent in order.
- **Telling only the suppliers of the next pieces** that the member waits should have concentrated their uplinks. The claim also shortens the supplier's round from 1 s, and stalls rose from 0.9% to 2.8%.
- **Serving waiting partners last** while the own buffer is low made members that play the same film slow each other: 11.4% against 8.8%. A member is now strict in what it agrees, and prompt with what it has agreed.
- A limit on all open swaps did no better than one for each supplier.

## Real processes

`scenarios/viewing-30.toml`, on four cores that two to five runs shared. The film is the one that the origin seeds last, with an index of 1 MB at its end. When the players began, no member had all of it, five had a third to two thirds,
and the median member 6%. That is harder than the simulation. [results.md](../docs/results.md#playing-a-film) has the final figures.

| Change | Effect |
|---|---|
| The header of an MP4 file is served at once. Traces showed the index requested only after the header's 9 s of buffering | Together: start p50 from 15.7 to 12.3 s, stalled from 4.1% to 0 |
| A closed position stays behind the open one. Once the index was requested, 17 other swaps were agreed before the player's next read | |
| A holder that needs none of the member's pieces is replaced | Ten late joiners: stalled from 26-33% to 16-17% |
| The origin's share and a lone member's requests follow the position | A lone member read 3% of a film after receiving 94% of it, and now in one read's buffering |
| The first estimate assumes 75% of the download rate, not 80% | The worst of eight members had waited 1.03 times what it was told |
| No buffering when the player returns from the index (dropped) | No gain: start p90 19 and 36 s, stalled 2-3%, on an overloaded machine |

libtorrent's sequential mode takes the pieces of its top priority in any order, so a film with that priority started after 345 s. The comparison deselects all else instead.

libtorrent's origin was limited to about Pollen's copies over the whole job, so it was still seeding when the players began. A run with Pollen's budget would be the kinder comparison, and was not made.

One run gave 2.35 origin copies and another 2.03. Both had a delay line that was 65 ms late at p99, against 4 to 8 ms otherwise, and the first gave 1.09 when it was repeated on a quieter machine.

## Histories

`TestReaderHistories` passed 200 seeds, and finds both a reader that ignores the version and one that lists embargoed files. In one of 17 repetitions of seed 6, a member ended its origin session for a piece without a proof.
The client forgot a delta offer at the piece's first grant, so a second grant of the piece in flight fails in just that way. It now counts the offers. The run was not replayed, so that cause is inferred from the code.

## What stands in the way

- **The start** is three waits in a row: the first piece (2.5 to 7.5 s, to find its holder and drain that pair's queue), the index (4 to 8 s) and the buffer. The 16 pieces and about 15 earlier swaps of the same pairs are 12 s of the uplink.
  A shorter standing queue would help every start, but costs all members rounds and syncs. An index at the film's start saves the second wait.
- **A late joiner has nothing to pay with.** It needs 18 pieces of the film in 10 s of about 25 swaps, so each other piece must be sold 2.6 times. Traces showed over 20 for 2 in the first minute, and 12 for 8 once the holders had two thirds of the pack, with ten late joiners selling the same pieces.
- **Finding holders in a large swarm** is unmeasured. A probe costs a connection, and a member tries about three a second. Partners know their partners' bitmaps and could name holders, which would reach a hundred members in one round trip; that is not built.

# Preload under embargo

## Problem

Time is the cheapest way to more completions, but a film was playable on arrival, so a premiere could not be sent early. The store has
many paths that move a file (corrections, retention, removal, another output directory), and each had to keep working with ciphertext.

## What is encrypted

| Option | Why not, or why |
|---|---|
| The whole stream, by offset | A correction shifts files. It would reuse keystream, or change every piece |
| The release is a correction from a ciphertext version to a plain one | No cipher after the release, but films with separate times need a version for each subset, signed in advance for a timed release, and every member needs a new catalog |
| **Each file, under a key derived from its contents** | Chosen. The version never changes, unchanged files keep their pieces, and members with and without the key trade the same bytes. A film with one changed byte is fetched whole |

The first two were rejected on paper. The table's digest had to be keyed too: with the plain one, a member could test guesses of a short `winner.txt`.

At first a file kept its keyed digest after the release, so nothing could follow contents into or out of an embargo. The sealed entry now has the plain digest.
Two of 300 histories then still failed, both because a correction moved a file that members already had under an embargo: one member lost a file that it had kept,
and one got back a file that it had removed. A member cannot recognize such a file, by design, and the embargo hides nothing, so `publish` refuses it.

## Decrypting without a second copy

| Option | Cost |
|---|---|
| Copy from the end and truncate | Needs sparse files; on exFAT it is a second copy of a film |
| A bit for each piece in the record | Every migration, move and rebuild must carry it |
| Try each combination of forms until the piece's hash matches | No state, but up to 2ⁿ hashes for a piece with files of n embargoes |
| **The hash for a whole piece, and 8 sealed bytes at each end of a file** | Chosen. No state, and three places that read files convert what they read |

Against torn writes, a log of the data would write everything twice. The log of 8 bytes in each 64 writes 12.5% more. Without it, the test that crashes at every write fetches pieces again.

Real, one core, ext4 on a shared virtual disk, file in the page cache: 212, 225 and 230 MB/s from the key to the finished file (`BenchmarkUnlockFilm`). Half of the CPU time is SHA-256, once to tell
the form and once to read the result back; system calls are 19% and AES 16%. So a film of up to about 6 GB opens within 30 s there, and a slow disk takes longer. Serving the film from the
ciphertext would remove that limit, but the page opens files in the member's own player; it was not built.

From `pollen release` to a 4 GB film at its final path took 20.9 and 21.0 s with real processes. The output directory grew from 4,770 to at most 4,775 MiB.

The first version hashed every embargoed file again at each correction and each release, ahead of the film that had just been released. Such a file is now hashed once in a process, and a released one comes first.

## Passing the key on

In the catalog, a release would cost each member up to 60 KiB: 6 minutes of the budget for 120,000. Keys are a third kind of document, at 96 bytes each. Two servers can release different keys at once, so the
document is a set that nodes merge. A bit for each embargo would need a new comparison on every link, and indexes can collide after a restored backup. The size and a checksum give a total order that works with the existing rule.

"Partners pass it on" helps little, because a preloaded member has none. It depends on its coordinator, and sends it a report only every 4 minutes, so it would not notice a machine that has lost power. While it lacks a key it now
asks, more often as the scheduled time nears. The first version of that took 41.8 s at p99 for only 2,000 members, because each request postponed the read deadline of the one before. With the first deadline kept, 8,000 took 20.4 s.

| One of two coordinators, at a scheduled release | Members | Seconds to the key, p50 / p99 / max |
|---|---|---|
| Crashes 1 s before | 1,000 real | 0.6 / 1.0 / 1.9 |
| Loses power 2 minutes before | 120,000 simulated | 2.7 / 8.2 / 20.4 |
| Crashes 1 s before | 120,000 simulated | 5.1 / 38.4 / 40.0 |
| Loses power 1 s before | 120,000 simulated | 12.2 / 54.5 / 59.7 |

The simulation runs the product's discovery service and servers, but CPU takes no time in it. Forty seconds of the last two rows are the spread of 60,000 reconnections at one core of handshakes.
A release by command gives members no time to ask around, so a silent failure just before it is noticed only by the request every 4 minutes. Asking every 6 s for a week would cost about 2 MB/s.

## Found by an independent review (a model)

A film that was withdrawn from one pack and published in another went out in the clear, since only current versions were searched. A copy that another embargo's pattern selected opened with that key, without a question.
A returning member passed a key to its store before the catalog that withdrew the film. With no server answering, a repeated pattern silently reused a key that another machine had released. The second and the last now need confirmation, and the others are fixed.

# A live segment's identity

## Problem

Twelve known issues and three failing histories had one cause. Viewers counted segment *numbers*, which each run of the feed assigns by itself, and the feed
made the numbers fit the encoder by turning elapsed time into a count (`findGap`). That needed wall clocks, uptimes, boot IDs and modification times, and
each correction moved the error: two encoders 3.5 s apart give the same input as one encoder with a gap.

| History (simulated) | Cause |
|---|---|
| Live 8400077, a segment twice | Two broadcasters gave it two numbers. The viewer recognized that only if their deadlines were within half a segment |
| Live 8400165, a segment uncounted | A replaced broadcaster dropped its last number to avoid a double count, and kept the position after it |
| Live 8300147 | The check demanded two counts for a segment with two numbers |

## Options

| Option | Result |
|---|---|
| The viewer compares hashes of the media | Misses a change of rendition and a restart, and leaves the counts wrong |
| Media timestamps as identity | Equal for two encoders with the same settings |
| Random run IDs | Built first. In Encoder 9100079 a primary and its standby both went on air with the first segment, drew two IDs, and viewers counted 41 of 40 segments. An ID now follows from the first fingerprint, and is random only if an encoder repeats its output |
| Drop segment numbers, and order by identity | Two runs have no order, and the playout, the audit and the URLs need one |
| **Numbers order, identities count** (chosen) | Feeds no longer have to agree on numbers. `live.Tally` takes the union of the identities |

Fingerprints alone recognized an encoder only across about 8 s of downtime, because a starting feed reads three segments. It now also fetches the one segment
that the position names, if that is still listed, so the playlist's length sets the reach, and the manual recommends 150. Taking consecutive numbers as proof
was rejected: that is the guess which counted false misses for a standby's encoder.

A stream's ID is the first epoch after a signed end. A feed without any record states zero, which continues whatever a viewer has. A fresh ID there would have
reset the counts in mid-stream. The price is that a rehearsal which is killed, not ended, shares its counts and its encoder alert with the next broadcast.

A late joiner gets `joined_late`, not an interruption, so that interruptions mean faults. It also makes the answer true for a viewer whose disk never took its counts.

Two uses of time remain. One chooses where a *different* encoder starts, and changes no count within a run. Seven eighths of a segment after the other
broadcaster's last segment lost the first segment of an encoder that was 0.5 s early, in ten tests; three quarters would repeat one that is 3 s late; five
sixths passes both. The other is in the ingest, which takes a playlist that jumps ahead by at most 64 segments more than the elapsed time for the same run.

## What the new checks found

`TestEncoderHistories` restarts encoders, shortens playlists and gives standbys their own. At every served segment it compares the counts with the encoder's.

- Every viewer counted one segment more than was published, as the cluster load (real processes, seed 74004) had shown before and showed again: 74 against 73. The feed stored a number,
  waited for the publication time, and was killed; its next run listed the number. The encoder had written 74, so the count was right. The feed now waits first, which leaves
  only the time of the save, and traces `SegmentNumbered` before it.
- The old check allowed a restarted viewer to serve a number again, and it could: counts are saved after the release. Saving first would make the playout wait for the disk.
  The spool is already written first, so a restarted viewer plays no chunk that is complete in it.
- In Encoder 9100047 a viewer whose clock had paused for 11 s requested pieces of an expired chunk, from an old announcement. Its requests crossed the partner's, which makes
  a swap, and the partner had pruned the chunk, so the pair wrote it off. The spool now keeps what it last announced to a partner, for two deadlines.
- In Encoder 9100171 a viewer woke, counted five misses at once and lost power 45 ms later, before its first save, so the next process joined anew. The first outcome now waits up to 500 ms for that save.
- In Live 9200130 a loss of power tore the record of the counts, which had grown from 56 bytes to 1 KiB. It now has two slots.
- In Encoder 9300040 the new check was wrong. Two broadcasters were on air at once, and neither numbered one segment; viewers counted it from the gap in the media sequence, and the upper bound did not.
  They also counted four interruptions for two restarts of the encoder, because the numbers alternated between two runs. A return to segments that already have numbers [no longer counts](bugs/live-counts-after-identities.md).
- In Live 9400015 a standby missed an end and continued the stream, and the primary later announced that end, which reset the counts in mid-stream. An end now counts only if nothing after it has played.
  In Live 9400053 and 9400056 a reset moved the stored next segment past a pending one, which a restart then left without an outcome.
- With the origin refusing padding, a restarted primary that knew its encoder only from old segments would have started epochs in a loop. It now waits for a new segment.

Of 680 new histories (380 with encoder faults), twelve failed. The list above has eight. Two more were the simulated player's, which took a refused
reload for an observation. Live 9500039 once reported one segment more on time than the player saw released; a clock correction [had withdrawn it](bugs/live-counts-after-identities.md).
Live 9500027 [lost a piece of the pack](bugs/removal-ignores-superseded-request.md), not of the stream.

## Replaced tests

| Old | New | Why |
|---|---|---|
| `checkCounts` of the histories | `player_counts.go` | It counts identities for each stream, has an upper bound with a standby too, and also checks at each segment |
| "No more on time than listed" | No more than listed, plus releases while the player was away | On time means released |
| The tests of `findGap`, uptimes and clock steps | `TestEncoderThatRestartsWithTheFeedIsAnInterruptionWhateverTheClocksSay`, `TestStreamWithoutASignedEndOwesItsDowntimeHoweverLong`, `TestUpgradeDuringAStreamReportsItsDowntime` | No clock counts |
| `TestTakeoverByAnotherEncoderRepeatsNothingAndHidesNoLoss`, and the script in which a standby's encoder is 3 s ahead | `TestTakeoverByAnotherEncoderIsAnInterruptionWithoutFalseMisses`, `TestLimitTakeoverByAnUnrelatedEncoderIsOffByItsDelay` | The gap is reported, not estimated |
| Six tests of what a player fetched, and the scripts that suspend one | `TestRequestsOfAnExternalPlayerChangeNoCount`, `TestSegmentThatExpiresDuringASuspendIsNotServed`, `TestPageReportsASegmentThatWasLostInARestart` | Requests cannot tell a reopened player from one that skips |
| Counts that expire after an hour or with the player | `TestStreamIDDecidesWhetherCountsAreResumed` | They belong to the stream |

An independent review compared the histories' checks with their predecessors. The check of order is stricter: only a viewer with a disk fault may serve a number again. The lower bound
is the former one or higher, and now holds at each segment. Two checks are weaker, both by the changed contract: a release while the player is away may count as on time, and an
interruption may replace misses where a playlist is short or there are two encoders. Neither hides Live 9500039, which still fails. The upper bound on interruptions
counts every change of run, so only `TestTallyCountsEachRestartOfTheEncoderOnce` detects an overcount by two broadcasters.

## Proof and presumption

A tester then showed that one fingerprint was [too strict with a date and too weak without](bugs/copy-of-an-encoder-was-another-run.md).

| Option | Result |
|---|---|
| Content alone | Built first. Two test patterns became one encoder, and 3 tests of takeovers failed. It also discards the only proof that a source can give |
| Content, and a new run beyond 8 segments of lag | Not built: a restart within the first 8 segments looks like a copy |
| Refuse a source without dates | Not built: it excludes byte ranges and many servers |
| **Dates prove; content presumes if the runs overlap in time** (chosen) | 600 of 600 seeds of `TestIngestHistories` pass (simulated network and clock, real ingest). No format changes |

The position lists both fingerprints of a segment, so an upgrade in mid-stream still recognizes its encoder.

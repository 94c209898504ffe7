# Live chunks: clock, code and settlement

## Whose clock decides that a chunk is late?

A wall clock can step, and Go's monotonic clock stops in suspend. A signed publication time only proves
that the stream clock is at least that far, which is the wrong direction: it would make late chunks look
early. So a viewer asks the origin, and assumes that the answer was read when it sent the question. The
deadline is then early by the delay of the question, and never late.

The feed could have continued the old clock after a restart. If both it and the origin had restarted,
only the wall clock would have been left to do that. Each run is therefore a new epoch, and a viewer
trades none of its chunks before it has sampled the new clock.

Refusing a player's request after the 12 s deadline was rejected. A chunk is ready at about 9 s, and
players reload every 4 s and start three segments back. The deadline applies to the release into the
playlist; a second limit on the same clock applies to each request.

## One segment 13 ms late

With 60,000 viewers on 100 machines, the audit found one release 13 ms after its deadline. It compares the
wall clocks of two machines, and the viewer aimed to stop 20 ms early. The latest releases of three other
machines were also inside that margin, at 8 to 14 ms early, which the viewer's own clock cannot allow. On
a later cluster of the same kind, the machines' wall clocks differed by up to 123 ms. An offset between
clocks is therefore the likely cause, but it was not measured in that run, so the violation stands.

Reading the code for another cause found a real defect. A viewer kept its tightest sample even when a
later one disproved it, so a local clock that was paused or slewed made every later deadline too late. Such a
sample now replaces the estimate. Raising the drift allowance from 200 to 1,000 ppm, for NTP's slewing,
was tried and dropped for a fixed margin of 100 ms, which covers the same over one probe interval.

Then 6,000 viewers ran on 50 machines, at twice the rehearsal's density on the 35 one-core ones, so
that many segments would be ready near their deadline. None was late. The two-core machines had 100.0% on
time, and the whole run 59.9%. The feed's wall clock was ahead of most others there, which would hide up
to 121 ms.

## Which erasure code?

Decoding 1.5 MB from a random half, with all hashing (`BenchmarkDecodeChunk`):

| Code | Time | Allocated | Viewer memory, p99 of 200 |
|---|---|---|---|
| Leopard GF(2^8) | 8.2 ms | 11.5 MB | 106 MB |
| The same in 2 KiB stripes | 8.2 ms | 11.5 MB | not run |
| Cauchy matrix (kept) | 8.7 ms | 3.7 MB | 64 MB |

Leopard was chosen first for its O(n log n) decoding, which does not matter at n = 184. Stripes were
meant to shrink its work buffer, but the library allocates 32 KiB per shard whatever their size.

A viewer costs about 3% of a core at 3 Mbit/s and still about 1% at 150 kbit/s. In a profile, decoding
was 8% and the Go runtime's sleeping and waking about 45%, so messages, not bytes, set the cost.

## How is an expired swap settled?

A pair that cannot resend an owed piece cannot trade again, not even the pack. With a content ID per
stream, a swap interrupted in a rehearsal would have blocked its pair for the ceremony. All streams
therefore share one ID, each proof contains its own header, and owed pieces stay on disk.

The first spool kept exactly the pieces that the ledger listed as owed. A real run of 60 viewers with
124 kills still ended 12 sessions with "piece is not held". A viewer had been killed after its request
and before the answer. Its ledger could not name the piece, so it pruned it, and learned of the swap on
reconnecting. The spool now keeps the chunks around each unanswered request. The same run then had none.

## When is a stream no longer on air?

A killed feed cannot announce the end. An origin could sign that in its place at no periodic cost, but not if both lose
power together. So the announcement expires unless renewed. Each renewal goes to every member, by estimate 40 MB for
120,000, which is why the interval is four minutes and not the 30 s at which the feed repeats it to the coordinators.
An expiry by the wall clock alone would hide the stream from a device whose clock is ahead.

## Can viewers keep a saturated origin busy with handshakes?

They could. A viewer allowed 30 s for the first reply to a probe and 6 s for later ones, and repeated a slow sample at once.
With replies delayed by 10 s, a test of `Follower` dropped the connection after 18 s, and each new one costs the origin
a handshake. The timeout now follows the previous reply. The viewer also gave up a handshake after 15 s, before the
transport's 20 s. This was not measured on a real crowd.

# The link from the broadcaster, and a standby

## Problem

With 1% loss and a 50 ms round trip on the broadcaster's link alone, 200 viewers had 0% on time, and no log said why. The feed
was one TCP connection that sent whole chunks, oldest first. By the square-root law such a connection carries about 1 Mbit/s at
2% and 100 ms, so the backlog grew until every chunk was late.

## Options

| Option | Verdict |
|---|---|
| BBR, or QUIC | Not tried. BBR is missing on most venue laptops, and quic-go reacts to loss as TCP does |
| UDP with a fixed rate | Not tried. It needs its own congestion control, and venues block UDP |
| Whole chunks on several connections | Not tried. Each chunk would still take 12 s |
| Coded pieces on many connections, any k of which suffice | Chosen. The origin can also seed each piece at once |

On the simulated network, at 3 Mbit/s and a 100 ms round trip, for 20 segments:

| Uplink | 32 pieces on their way | With a window that follows the latency |
|---|---|---|
| 20 Mbit/s, 2% loss: the slowest segment | not run | 1.4 to 2.2 s |
| 5 Mbit/s, 2% loss: the slowest segment | 4.3 s, for 1.21 copies | 3.3 to 4.1 s, for 1.16 copies |
| 2.4 Mbit/s: segments that arrive | 8, 10 | 11 to 13 |

The wrong guess was that TCP would share a narrow link by itself. With 32 connections each had under three packets in flight,
and they timed out. The last column also has a margin of a quarter in the prediction that skips a chunk; the two were not measured apart.

## Standby

Continuing the first broadcaster's epoch would let two machines sign one number, so a standby starts a new epoch, far above. It
watches the origins and not the other broadcaster, because a broadcaster that is alive but cut off has failed too.

Random histories found that this jump could strand the viewers. If the origin then lost its disk, the first broadcaster restarted
with lower numbers, which viewers refuse. A feed now compares its numbers with the coordinators', and a standby with its own.

The replaced broadcaster's last segments can become known after later ones have played. A list of gaps in the viewer reported
them out of order and did not survive a restart. The viewer now compares its stored counts with the list of epochs.

## A gap in the chunks

The takeover itself loses little, but viewers that have finished every chunk have nothing to swap, and the origin needs the whole
pre-roll to give each a piece again. Simulated: 700 viewers at 1 Mbit/s from three copies, with one pause early in a minute of stream.

| Pause beyond the usual 4 s | 0 s | 2 s | 3 s | 4 s | 5 to 6 s |
|---|---|---|---|---|---|
| On time before | 98.5% | 94.0% | 76.7% | 67.4% | 65.9% |
| With a slower ramp while the next chunk is overdue | 99.0% | 98.7% | 97.9% | 90.1% | 65 to 72% |

So a standby takes over after 1.5 chunk durations of silence, which is a pause of under 3 s. With 2 it lost one segment in the
tests, and now none. A stalled encoder costs two. Padding that the origin holds in reserve would bridge any pause; it was not built.

Padding had a cost of its own. On a loaded machine a segment came just over a second late, waited 3.8 s more behind the padding,
and Chromium stalled for 4.8 s. The first padding chunks of a pause now last a second each.

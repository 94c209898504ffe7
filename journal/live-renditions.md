# Renditions, churn and a shorter deadline

## Problem

A viewer uploads what it watches, so one with a 1 Mbit/s uplink got nothing of a 3 Mbit/s stream. That is 5% of `households`.

## One swarm or several?

| Design | For | Against |
|---|---|---|
| A swarm for each rendition. Not built | No redundant upload | Of 200 viewers, ten slow ones must reach each other through NAT. A switch needs new partners, a first piece and a period in both swarms. A wrong choice costs segments |
| Everybody trades the lowest, and one other beside it. Chosen | A late chunk has a fallback, so a viewer can find its rendition by trying. Coordinators and the ledger are unchanged | 13% more upload at 3 Mbit/s and 400 kbit/s |

| `households` links and routers | All on time | In the best rendition |
|---|---|---|
| 200 simulated | 100% | 94.5% |
| The same with a third rendition of 1.5 Mbit/s | 100% | 94.3% |
| 60,000 simulated | 100.000% | 94.0% |
| 100 real, on eight cores | 100% | 95.1% |
| 200 real, which saturates those cores | 99.98%, 100% | 74%, 71% |

The rules for stepping up and down were not measured one by one. The operator names each bitrate, because the pre-roll starts
before the encoder has written any playlist. Separate audio and subtitles travel inside each variant's chunk, so any one chunk is
playable, and the viewer serves them as playlists of their own, so nothing is remultiplexed.

## Churn behind NAT

The first run of `live-200-churn` on eight cores had 59% on time, and 133 MB in each viewer. Its largest chunks had over 128 data
pieces, so the code left GF(2^8) and every viewer built 75 MB of tables. Such chunks now have fewer parity pieces. The next
run had 87% and 41 MB; it also had the limit on router entries and a timer slack of 5 ms.

The remaining misses fell where 200 viewers saturated the machine. With 100 viewers the run had 100%, and so had 200 with every
time doubled and every rate halved.

## An 8 s deadline

With 0.5% loss and 120 real viewers, the one miss was a newcomer's. It waited 3.5 s for its first piece and 7.5 s for its first
swap, because seeds took the whole budget of three copies for 3 s of every 4, ahead of any handshake. Seeds now leave an eighth of
their rate to other traffic, and newcomers take 1.1 and 1.6 s.

200 viewers saturate eight cores and had 97.5%. The wrong guess was that a shorter ramp would give slow swaps more time. The
overlap of two chunks matters more. Simulated, 200 viewers, on time:

| Ramp | 400 ms round trip | Churn |
|---|---|---|
| 6.25 s (kept) | 91.9% | 99.4% |
| 5.5 s | 82.3% | 97.3% |
| 5.5 s, and half as many rounds to save CPU | 73.2% | 95.7% |

The first row is why the default stays 12 s.

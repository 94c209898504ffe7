# An upload over a lossy link was sometimes late

- **Found by** `TestEveryChunkCrossesALossyLinkInTime`, whose simulated runs vary with the order of goroutines.
- **Symptom.** At 2% loss, one chunk took over 5 s: in 2 of 127 runs of 9608cf5, and in 2 of about 580 since.
- **Causes.** The times of each chunk at the origin and at the viewer showed two.
  1. The feed replaced a piece after twice the mean latency. On a narrow uplink that mean includes the queue, so a loss among a chunk's last pieces left the link idle for 1 to 2 s.
  2. The simulated network took a round trip of zero for "no sample yet", and kept TCP's initial timeout of 1 s, where Linux has 200 ms. The test's viewer has
     no delay to the origin, so three losses of one packet held up a punctual chunk for 1 + 2 + 4 s.
- **Fix.** While a chunk is unfinished and nothing has been sent or acknowledged for the lowest latency, the feed sends one more piece, within its window. The simulated socket records that it has a sample.
- **Cost.** The median run uploads the same 1.16 copies. On a link of 0.8 times the bitrate, 10 to 13 of 20 segments arrive, as before.
- **Tests.** `TestSparePieceIsSentWhenTheLastReceiptsStop`, `TestPathWithoutDelayHasTheMinimumRetransmissionTimeout`. The test that found it is unchanged. It passed 1,000 of 1,000 runs, with a slowest segment of 3.7 s, and 50 of 50 with the race detector.

| 420 simulated runs, half of them with random network seeds | Before | With both fixes |
|---|---|---|
| Slowest upload | 4.9 s | 3.9 s |
| Longest time from the end of the upload to the viewer | 7.0 s | 0.6 s |
| Slowest segment at the viewer | 8.2 s | 4.0 s |

The clock sample and the viewer's pieces each cross one TCP connection. Four losses of one packet there can still exceed 5 s, which by calculation takes several thousand runs.

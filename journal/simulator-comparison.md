# The rehearsal, real and simulated

## Problem

The full festival can only be simulated, so the simulator has to be checked where real processes can run the same file. Every real figure below is one run with seed 1. Every simulated one is `pollen-lab sim` at 13010aa on the same file and overrides, so it runs that commit's decisions, which are newer than those of the real runs. Over seeds 1 to 3, the simulated 12,000 members vary by 0.1% in stretch p50, 0.4% in p90, 6% in p99 and 0.5% in origin copies.

## Pack: `rehearsal-pack.toml`

Each cell is real / simulated. Only the first column compares like builds. Its real figures arrived after the model was final.

| Figure | 12,000, 2 MB/s, 5e57b52 | 12,000, 7c4642a | 120,000, 7c4642a | `cluster-100.toml`, dc69001 |
|---|---|---|---|---|
| Complete | 100% / 100% | 100% / 100% | 83.2% / 100% | 99.63% / 100% |
| Complete, of feasible | 100% / 100% | 100% / 100% | 83.2% / 100% | 99.99% / 100% |
| Stretch p50 | 1.20 / 1.22 | 1.33 / 1.22 | 4.47 / 1.22 | 1.17 / 1.15 |
| Stretch p90 | 1.44 / 1.40 | 1.73 / 1.40 | infinite / 1.38 | 1.39 / 1.26 |
| Stretch p99 | 3.49 / 3.86 | 3.62 / 3.77 | infinite / 2.11 | 2.51 / 2.53 |
| Median of the slowest class | 1.17 / 1.18 | 1.31 / 1.18 | infinite / 1.19 | 1.15 / 1.13 |
| Median of the fastest class | 2.40 / 2.76 | 2.57 / 2.75 | 16.2 / 1.83 | 1.95 / 1.88 |
| Completion p50, s | 213 / 214 | 222 / 214 | 347 / 214 | 253 / 252 |
| Completion p90, s | 338 / 340 | 354 / 340 | never / 341 | 419 / 414 |
| Completion p99, s | 440 / 445 | 459 / 445 | never / 444 | 564 / 553 |
| Origin copies | 93 / 86 | 207 / 86 | 2,137 / 836 | 74 / 23 |
| Of those, not payload | 12 / 15 | 34 / 15 | 803 / 138 | 4.5 / 3.3 |
| Pieces from origins, per member | 1.23 / 1.08 | 2.63 / 1.08 | 2.03 / 1.06 | 4.23 / 1.17 |
| Packs from peers, mean | 1.000 / 0.999 | 0.992 / 0.999 | 0.951 / 0.999 | 0.996 / 0.999 |
| Packs from peers, most | 1.055 / 0.999 | 1.044 / 0.999 | 1.186 / 0.999 | 1.027 / 0.999 |
| Coordinator copies | 49 / 36 | 53 / 36 | 415 / 352 | 12.8 / 17.8 |
| Members' upload on the wire, GB | 41.3 / 38.9 | 42.8 / 38.9 | 420 / 388 | 161 / 155 |
| Its peak, MB/s | 143 / 136 | 147 / 135 | 1,427 / 1,316 | 546 / 529 |
| Largest pair imbalance | 2 / 1 | 2 / 1 | 2 / 1 | 2 / 1 |
| Violations | 0 / 0 | 0 / 0 | 1 (completion) / 0 | 0 / 0 |
| Mean CPU of the machines, real only | 28% | 41% | 74% | 25% |

| Difference | Explanation | Evidence |
|---|---|---|
| The 120,000 column | A start 90 s late, origins that spent their budget on handshakes, and saturated machines ([rehearsal-scaling.md](rehearsal-scaling.md)). The file describes none of them, and the simulated build has the handshake fix | Real upload is zero for the first 83 s. The origins sent 20 kB of non-payload per member against 3.5 kB. The shares of the three causes are unknown |
| Stretch of 7c4642a | Only 83% of its upload was payload, and the model assumes 93% | With 83% in the model: stretch 1.37 / 1.57 / 4.0 and completion 222 / 354 / 466 s. That accounts for the median and half of the gap at p90. **Guess** for the other half: that build's rate probe misread slow links, and the second-slowest class had the largest excess (p90 1.67 against 1.49) |
| p90 of `cluster-100` | The 4 Mbit/s class has a p90 of 1.49 against 1.26; the other four agree within 3% | **Guess:** the same probe fault, since the simulated probe is exact |
| 0.37% incomplete in `cluster-100` | One machine was cut off for good, which is not in the file | 46 real members are infeasible, and 43 of the 44 incomplete ones are among them |
| Origin copies of the older builds | Members claimed starvation before their first swap, and with four origins each dialed all four | Pieces per member fell from 2.63 to 1.23 with the fixed build. The model does not reproduce the fault: without the first-swap delay it still gives 1.08. Dialing all four cost the earlier model 134 copies against 82, at 3 kB a handshake then and 2 kB now |
| The remaining 0.15 pieces per member | **Guess:** stalls after packet loss, which the model lacks | The excess is in every class. Stall detection alone adds 0.06 in the model |
| More than a pack from peers | A real member can receive a piece twice. The model counts a piece once | **Guess:** pieces not yet synced at a crash, and swaps that a grant overtook |
| Coordinator copies | Real egress is 10 to 13 kB a member whatever the pack. The model charges a whole probe, 2.3 kB here and 9.4 kB in `cluster-100`, although a real one ends early | Without probes the model has 6.6 and 8.4 kB, so its other message sizes are too low. Which ones was not measured |
| Members' upload | Real payload shares are 87%, 83%, 81% and 89%. The model's 93% was measured with 256 KiB pieces, and these have 16 KiB | Payload from peers divided by upload |
| Pair imbalance | Both halves of a simulated swap end together | By construction |

The agreement in the first column is partly two errors that cancel. The model has 7% more payload per byte than the real run and the same stretch, so it leaves uplinks idle for longer. The guess is that it agrees swaps only once a step and then waits a setup delay. No constant was fitted to these runs.

### What the comparison corrected

| Model, 12,000 members | Stretch p50 / p90 / p99 | Origin copies |
|---|---|---|
| Before | 1.28 / 2.13 / 5.8 | 134 |
| With the product's choice of origins and its session limit | 1.28 / 2.06 / 5.2 | 82 |
| And its backlog limit | 1.22 / 1.45 / 3.8 | 81 |
| And its stall detection | 1.22 / 1.40 / 3.8 | 86 |

The simulator had been far too pessimistic at p90. The first guess was its step of 0.35 s, but 0.1 s only moved p90 from 2.43 to 2.29 (3,000 members). The cause was a missing rule. A simulated slow member promised two pieces to each of up to 16 partners, where a real one has at most 4 to 6 open, so a fast partner waited many seconds for its last piece. The festival hid this, because its limit is 2% of the pack.

## Both files at full size, on the same build

Real processes on 100 machines of 5 to 7 cores, at c15462e. The simulated figures are those above, and for live those of e2c841f, which has the same live policy.

| Figure | Real | Simulated | Explanation |
|---|---|---|---|
| Pack: complete | 99.34% | 100% | 733 of the 792 were on one machine that its disk syncs had saturated. The file describes neither that nor its power cut |
| Stretch p50 | 1.21 | 1.22 | |
| Stretch p90 | 1.55 | 1.38 | That machine, and **as a guess** CPU delay in the two fastest classes: the median machine peaked at 69% |
| Stretch p99 | 4.33 | 2.11 | The incomplete members are two thirds of the last percent, and the fastest class's median is 2.39 against 1.83 |
| Completion p50 / p90, s | 214 / 342 | 214 / 341 | |
| Origin copies | 1,059 | 836 | 1.45 pieces per member against 1.06. **Guess:** stalls from packet loss and CPU delay |
| Coordinator copies | 326 | 352 | |
| Live: on time | 99.87% | 99.99996% | Ten machines had three quarters of the misses |
| Played late | 1 | 0 | The model has one clock ([live-chunks.md](live-chunks.md#one-segment-13-ms-late)) |
| Origin copies | 663 | 669 | |
| Coordinator copies | 81 | 63 | **Guess:** the renewals of the stream's announcement, which the model omits |

## Live: `rehearsal-live.toml`

| Figure, real 7c4642a / simulated | 6,000 viewers | 60,000 viewers |
|---|---|---|
| On time (every viewer is capable) | 99.990% / 100% | 99.32% / 100% |
| Played late; violations | 0 / 0; 0 / 0 | 0 / 0; 0 / 0 |
| Startup p90, s | 8.84 / 9.02 | 8.90 / 9.02 |
| Origin copies | 87.0 / 92.6 | 707 / 710 |
| Coordinator copies | 6.98 / 6.25 | 62.9 / 62.6 |
| Pieces traded, millions | 6.28 / 6.35 | 63.0 / 63.9 |
| Viewers' upload on the wire, GB | 31.7 / 35.3 | 321 / 357 |
| Its peak, MB/s | 137 / 159 | 1,454 / 1,745 |
| Largest pair imbalance | 2 / 2 | 2 / 2 |
| Mean CPU of the machines, real only | 44% | 61% |

| Difference | Explanation | Evidence |
|---|---|---|
| Missed chunks | The test bed's CPU, which the model lacks | The 500 least busy machines had 99.9996% and the 100 busiest 93.7%. Link rate hardly mattered: 99.19% to 99.46% across classes that differ 40-fold |
| Startup | Pacing sets it: a chunk is whole at about 8.5 s | **Guess** for the extra 0.1 to 0.2 s: the model's 80 ms of decoding and its ticks of 146 ms |
| Upload | The model charges 5.56 kB per 4 KiB piece and the real run spent 5.05 kB | It takes the product's estimate of 5.0 kB a piece, and adds a packet for every request and announcement. That makes it slightly pessimistic for a marginal uplink |
| Origin copies | The same estimate is high by a few percent, which fits 6,000 viewers | **Guess** for the closer match at 60,000: real viewers on saturated machines asked for more grants |
| Coordinator copies | This is weak evidence | The model had charged a viewer's 6 kB for joining to the origin alone. It was split into 2 kB, near a measured origin handshake, and 4 kB when the real figures were already known |

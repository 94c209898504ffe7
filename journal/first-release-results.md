# Results up to the first release

These are the figures published with b943de2, measured on it or on the earlier commit that each names.
[docs/results.md](../docs/results.md) has the current ones.

**Stretch** is a member's time to completion divided by the time that its own link, or one copy at the budget, would need.
Headers alone make it about 1.065. It covers the feasible members, whose link allows the deadline. [lab.md](../docs/testing/lab.md) defines
the other measures.

Unless stated, a figure is one run with seed 1 on a 32-core AMD EPYC virtual machine with Linux. **Bold** figures miss their
target. Figures marked † are of a build before `3e64928`, often on a saturated machine.

## Full scale, real processes

`pollen-lab run scenarios/NAME.toml --hosts ... --timer-slack 10ms` on each machine, then `pollen-lab merge`. The pack
(3 MB), the bitrate (135 kbit/s) and the links are scaled to what the machines carry; the budget is the real 20 MB/s. During
the pack, members crash at the festival's count, the origins restart, a coordinator is killed and 1% of the machines lose
power. Only those keep their data on a disk. The machines are virtual, their network tunnels share their cores, and their
speeds differ by up to a factor of 2.

| `rehearsal-pack` | Machines, cores | Complete | Stretch p50 / p90 | Violations | CPU mean / median peak | Commit |
|---|---|---|---|---|---|---|
| Target | | 99.5% | - / 1.5 | 0 | | |
| 120,000 members | 100, 530 | **99.34%** | 1.21 / **1.55** | 0 in 22 million transfers | 40% / 69% | c15462e |
| 120,000 members † | 1,000, 1,061 | **83.2%** | 4.5 / **infinite** | **Completion** | 74% / 100% | 7c4642a |
| `--set members=12000 --set origin.budget=2MB/s`, no power cut | 100, 115 | 100% | 1.20 / 1.44 | 0 | 28% / 59% | 5e57b52 |

In the first run, disk syncs saturated the machine that lost power, which had 733 of the 792 incomplete members. The other
99 machines completed 99.95%. The origins sent 26 kB per member, of which the first piece is 16 kB, and peaked at 71% of
their budget.

| `rehearsal-live` | Machines, cores | On time | Played late | Startup p90 | CPU mean / median peak | Commit |
|---|---|---|---|---|---|---|
| Target | | 99.5% | 0 | | | |
| 60,000 viewers | 100, 530 | 99.87% | **1** of 2.7 million, by 13 ms | 9.2 s | 58% / 92% | c15462e |
| 60,000 viewers † | 1,000, 1,061 | **99.32%** | 0 | 8.9 s | 61% / 100% | 7c4642a |
| `--set members=6000`, overloaded on purpose | 50, 65 | 59.9%; 100.0% on the two-core machines | 0 | 92 s | 68% / 100% | d6e0a12 |

The late segment is within the offset between such machines' clocks. d6e0a12 widens the release margin and has not run with
60,000 viewers. The 1,000-machine pack run started 90 s late and precedes the fixes for what it exposed; no later build has
run on 1,000 machines. [Another entry](rehearsal-scaling.md) has the analysis.

`cluster-100` † (12,000 members, 12 MB, 100 three-core machines, one lost): 99.63% of all and 99.99% of feasible members
complete, stretch 1.17 / **1.39** (target 1.35), 0 violations.

## Full scale, simulated

`pollen-lab sim scenarios/NAME.toml`: 120,000 members, 48 GB, 36 h, without assist. NAT adds
`--set nat.port_preserving=0.65 --set nat.symmetric=0.15 --set nat.punch_success=0.7`. The step of 30 s omits rescue after
stalls, so origin copies are a lower estimate. `festival` takes 12.5 minutes on 32 cores (target 15).

| Scenario | Complete | Of feasible | Stretch p50 / p90 / p99 | Origin copies | Coordinator copies | Commit |
|---|---|---|---|---|---|---|
| Target | 94% (NAT: 93%) | 99.9% | - / 1.18 / 2 | 1.15 (staggered: 1.6) | 0.5 | |
| `festival` | 97.00% | 100.00% | 1.108 / 1.151 / 1.24 | **1.16** | 0.20 | c15462e |
| `festival-staggered` | **93.98%** | 100.00% | 1.090 / 1.117 / 1.18 | 1.46 | 0.20 | 277d463 |
| `festival`, NAT | 97.00% | 100.00% | 1.110 / 1.165 / 1.31 | 1.07 | 0.21 | c15462e |
| `festival-staggered`, NAT † | 93.97% | 100.00% | 1.090 / 1.128 / 1.33 | 1.50 | 0.13 | 1592a06 |

`pollen forecast DIR --size 48GB --members 120000 --audience scenarios/NAME.toml` predicts 97.0% at 1.05 copies for the
first row and 94.2% at 1.46 for the second (target: within 3 points).

The ceremony, at c15462e: 60,000 viewers at 3 Mbit/s, a 12 s deadline, 20 MB/s, two minutes after a two-minute pre-roll. Capable
viewers have 1.5 times the bitrate in upload; 3% do not. Packet loss, download limits and NAT are not modelled.

| Scenario | On time, capable | Target | On time, all | Startup p90 | Origin copies |
|---|---|---|---|---|---|
| `ceremony` | 100% | 99.95% | 97.0% | 8.8 s | 32.9 |
| `ceremony-flash-crowd` | 100% | 99.9% | 97.0% | 8.7 s | 29.6 |
| `ceremony-free-riders` | 100%; free riders 0% | 99.9%; under 5% | 97.0% | 8.8 s | 42.3 |

The shortest deadline for 99.9% is 7 s †; 6 s gave 99.68% with 3,000 viewers. The smallest budget for 99.9% is 0.95 MB/s
(2.5 copies) with 3,000 viewers †. For 60,000, handshakes and first pieces alone are a calculated 12 MB/s over the pre-roll.

Policies †, with `--set members=2000 --set pack.piece_size=1MiB`. Each cell gives `festival`, then `festival-staggered`.

| Policy | Feasible members that did not finish | Stretch p90 | Origin copies |
|---|---|---|---|
| 8 fixed partners, no rescue | 18.7%, 22.0% | infinite | 1.15, 1.14 |
| Random matching | 0, 0 | 1.13, 1.15 | 1.06, 1.09 |
| Grouped by rate | 0, 0 | 1.14, 1.11 | 1.12, 1.12 |

Unlimited assist raises the staggered scenario from 94.45% to 94.95% complete, for 2.2 more copies.

## lab-200 against the baseline

The reference swarm: 200 real processes, 96 MB in 600 files, uplinks of 5 to 200 Mbit/s shaped by `tc`, data in memory.
`pollen-lab run scenarios/lab-200.toml`, three runs of each commit, alternating. Every member completed in every run, with 0
violations. In the third run of `c60bf30`, the guest counted nearly twice the CPU time that its host did, which suggests a stall
of the host. [Another entry](baseline.md) has earlier sets.

| | Baseline `b277176` | `c60bf30` | Target |
|---|---|---|---|
| CPU seconds that the host withheld | 46, 8, 49 | 1, 5, 25 | |
| Stretch p50 | 1.174, 1.241, 1.135 | **1.128, 1.130, 1.242** | 1.12 |
| Stretch p90 | 1.381, 1.515, 1.455 | **1.265, 1.290, 2.316** | 1.25 |
| Stretch p99 | 3.06, 3.00, 2.85 | 2.24, 2.25, 6.82 | |
| Origin copies | 1.57, 1.72, 1.62 | **1.29, 1.31, 1.59** | 1.25 |
| Peer CPU s/GB | 45.0, 44.4, 47.3 | 21.5, 26.6, 58.7 | |
| Peer anonymous memory p50, MB | 14.1, 14.6, 14.3 | 9.1, 9.3, 9.7 | |

In the first run, median stretch is 1.11 at 5 Mbit/s, 1.12 at 10, 1.13 at 20, 1.14 at 50 and 2.16 at 200. The 50 Mbit/s members
set p90: their job takes 18 s, of which about 2 s go to start-up and the last pieces.

## Against libtorrent

`pollen-lab run` (c15462e) and `pollen-lab libtorrent` (Debian's 2.0.8) on the same file and an otherwise idle machine.
Pollen's figures include TLS and tracing; libtorrent's include Python and no encryption.

| `lab-200` | Pollen | libtorrent | Target |
|---|---|---|---|
| Origin copies | 1.24 | 19.2 | Half |
| Peer CPU s/GB | **24.4** | 29.6 | Half |
| Peer anonymous memory p50 / p99, MB | **9.2 / 11.7** | 13.8 / 16.2 | Half |
| Median seconds at 5 / 10 / 20 / 50 / 200 Mbit/s | 170 / 86 / 43 / 18 / 10 | 82 / 43 / 32 / 23 / 23 | |
| Stretch p50 / p90 | 1.12 / 1.27 | 0.77 / 1.79 | |
| Largest pair imbalance, pieces | 2 | 209 | |
| `throughput`: two unshaped peers, 2 GB | **3.7 s** | 3.5 s | Half |

libtorrent's slow members finish early because fast members and the origin give to them. Under the trade rule a 5 Mbit/s
member needs at least 154 s.

A peer with the 48 GB manifest † peaks at 37 MB resident (target 50) and uses **2.2%** of a core at 20 Mbit/s (target 2%).
That is 12 peers with `--upload-limit 20Mbit/s` on loopback and ext4, early in the job.

## Faults, real processes

`pollen-lab run scenarios/NAME.toml` at e21d90a, on 22 cores, each overlapping the end of the previous run. Rows marked ‡ are of
f448d21, alone on 32 cores. All have 200 members unless stated, and 0 violations.

| Scenario | Complete | Stretch p50 / p90 | Origin copies | Also |
|---|---|---|---|---|
| `chaos-200` ‡ | 100% | 1.13 / 1.36 | 1.28 | 40 kills |
| The same, `--set crashes.per_member=7.2` | 100% | 1.20 / 1.46 | 1.21 | 447 kills |
| `every-fault`, 60 members | All 55 feasible | 1.32 / 1.49 | 1.44 | |
| `origin-crashes` | 100% | 1.32 / 1.36 | 1.35 | Fullest budget window 98.1% |
| `lab-200-tight` | 100% | 1.14 / 1.18 | 1.31 | Median 98.3 s (target 100); fullest window 99.0% |
| `coordinators-down-start` | 100% | 1.12 / 1.22 | 1.33 | |
| `coordinators-down-middle` | 100% | 1.12 / 1.23 | 1.21 | |
| `coordinators-down-end` | 100% | 1.12 / 1.20 | 1.22 | |
| `misbehaving-200` ‡ | All 150 honest | 1.13 / 1.27 | 3.55 | Free riders got 6.8% from the origin and as much from peers, counting repeated blocks; 6.3% and 2.7% in a second run |
| `honest-150` ‡, the same members alone | 100% | 1.12 / 1.22 | 1.20 | Misbehavior costs 4% at p90 (target 15%) |
| `nat-200` ‡ | 100% | 1.16 / **2.09** | 1.26 | Target 1.4; reachable members wait for those behind symmetric NAT |
| `nat-200-coordinators-down` ‡, two runs | 100% | 1.29 / 2.55, 1.19 / 2.20 | 1.29, 1.31 | |
| `nat-200 --set nat.punching=false` † | 20% | | 4.68 | |
| `lab-200 --set network.round_trip=50ms` | 100% | **1.19 / 1.46** | 1.21 | Target 1.12 / 1.25; the delay line runs in user space |
| `pair-crash`, 2 members, seeds 1-3 | Both | | 1.32-1.51 | By 126-134 s of 150 |
| `pair-crash-large-pieces`, the same | Both | | 1.38-1.40 | By 105-107 s of 120 |
| `small-cohorts`, 7 members in 4 cohorts | 100% | | 4.26 | |
| `power-loss`, 40 members, at d6e0a12 | 100% | 1.37 / 1.48 | 2.75 | 28 power cuts on four one-core machines with ext4 |

`check-disks` **breaks the pair bound**, with a balance of 5, by rolling back both sides of a pair
([limits of recovery](../docs/design/protocol.md#limits-of-recovery)). [Another entry](independent-check.md) has a model's
independent check of every promise.

## Live, real processes

`pollen-lab run scenarios/NAME.toml` at e21d90a and c15462e: 3 Mbit/s in 4 s chunks, a 12 s deadline and 50 ms round trips.
No chunk was late. Startup is about 8.6 s, or 12.5 s for a viewer that arrives too late for the current chunk.

| Scenario | On time (target 99.9%) | Startup p90 (target 12 s) | Also |
|---|---|---|---|
| `live-200`, 10 minutes | 100% | 8.5 s | 2.29 origin copies of 3 allowed |
| `live-200-with-pack` | 100% | **12.5 s** | Every pack complete, stretch p90 2.45; 50 MB per member (PSS p99) |
| `live-faults`: 60 viewers, 1 Mbit/s, 124 kills | 100% in 5 of 7 runs, **99.89%** in 2 | **12.9 s** | Free riders played 0% |
| `live-200-coordinators-down` †, 5 machines of 4 cores | 100% | 8.7 s | 2.23 origin copies |

## Simulator against real processes

`pollen-lab run` and `pollen-lab sim` on the same file; the target is 10%. The simulator has no packet loss and no CPU limit.
[Another entry](simulator-comparison.md) explains the differences in the rehearsal.

| Real / simulated | Stretch p50 | Stretch p90 | Origin copies |
|---|---|---|---|
| `lab-200` | 1.12 / 1.13 | 1.27 / 1.31 | **1.24 / 1.09** |
| `lab-200-tight` | 1.14 / 1.13 | 1.18 / 1.17 | **1.31 / 1.10** |
| `chaos-200` | 1.13 / 1.14 | 1.27 / 1.30 | **1.23 / 1.09** |
| `nat-200` | 1.16 / 1.15 | 2.13 / 2.30 | 1.29 / 1.35 |
| `every-fault` | 1.32 / 1.23 | 1.49 / 1.51 | 1.44 / 1.35 |
| `rehearsal-pack`, 12,000 members, 2 MB/s | 1.20 / 1.22 | 1.44 / 1.40 | 93 / 86 |
| `rehearsal-pack`, 120,000 on 100 machines | 1.21 / 1.22 | **1.55 / 1.38** | **1,059 / 836** |
| `rehearsal-live`, 60,000 on 100 machines | | | 663 / 669 |

## Server load †

Real connections to a server pinned to two cores. The open-file limit was 20,000, so at most 19,000 members were connected
at once. Each asked for candidates every 10 s, the request rate of 114,000 members at one a minute. One server with 120,000
simultaneous connections is not measured; at 32 kB each it would need about 3.8 GB.

| Run (target: p99 under 100 ms) | Result |
|---|---|
| Coordinator, 120,000 joins in 10 minutes | All served. Introduction p50 0.8 ms, p99 14 ms. 312 CPU s, 601 MiB |
| The same in 80 s, the rate of return after a restart | All served. Introduction p99 23 ms, handshake p99 130 ms |
| Coordinator killed and restarted with 19,000 connected | All back. Introduction p99 42 ms |
| Origin, 120,000 joins in 10 minutes, 64 KiB pieces, 20 MB/s (no target) | First piece p50 27 ms, p99 4.3 s. 308 CPU s, 271 MiB |

```
PACK_SIZE=2GB scripts/load-test.sh coordinator --online 19000 --request-interval 10s [--over 80s]
PACK_SIZE=2GB MEMBERS=19000 KILL_AFTER=35 scripts/load-test.sh coordinator --over 30s --hold 35s --request-interval 10s
PACK_SIZE=9GB PIECE_SIZE=64KiB scripts/load-test.sh origin --online 19000
```

With the festival's 256 KiB pieces, 120,000 first pieces take the budget 27 minutes whatever the CPU.

| `go test -run - -bench` | Result |
|---|---|
| `LoneMember ./internal/origin`: 2 GiB, no store, three runs | **784-887 MB/s** (target 1 GB/s) |
| `. ./internal/transport`, loopback | TCP 943-1,058 MB/s; QUIC 355 MB/s; 15.5 kB of heap for both ends of an idle connection |
| `Festival ./internal/operator/dashboard`: 120,000 members | Summary 46 ms, search 34 ms, CSV 320 ms |

## Home routers †

`go test ./internal/testbed/lab -run - -bench HomeRouter -benchtime 1x -timeout 20m`: 20 real peers behind kernel NAT, 5 Mbit/s, a
1 s queue, 30 ms round trips. Three runs of 9 to 11 minutes, one without the added round trip.

| Figure | Result | Target |
|---|---|---|
| Delay added to another flow, p95 | 64-70 ms | 100 ms |
| Share of the link used, headers included | 99.3-99.6% | 85% |
| Trading again after a new device address | 3.6-4.4 s | 10 s |
| After a new public address (five changes in a variant of this benchmark, at 9ff844c) | 2.9-4.7 s | 10 s |
| After 8 to 10 minutes of SIGSTOP | 3.0-4.1 s | 10 s |
| After dropped NAT mappings | No gap over 1 s | |

With `-short` (2 minutes) at f448d21, the three recoveries took 2.2, 4.3 and 1.8 s. The link was 98.5% used, and the added
delay p95 was **109 ms**; start-up is five times as large a part of that run.

## Storage †

Real processes on one 32-core AMD EPYC virtual machine with ext4, over loopback. Other jobs shared it (load average given where it matters). The 48 GB source is sparse, with 4 KiB of random bytes every 256 KiB; the output is not sparse. Single-member runs use `pollen publish`, `pollen serve --budget 4GB/s`, `pollen join --exit-on-complete`, `pollen verify` and `diff -r`, once each.

| Pack | publish | join | verify | Identical |
|---|---|---|---|---|
| Go 1.26 source tree: 11,478 files, 128 MB | 0.7 s, 20 MiB | 4.9 s, 29 MiB | 0.2 s | yes |
| 48 GB, 6,000 files (nested, non-ASCII, empty, one of 5.1 GB), 183,024 pieces | 8 s cached (18 s not), 50 MiB | 259 s | 3.7 s, from the page cache | yes |
| 6,000 files, 188,291 pieces of 1 KiB | 3.3 CPU s, 48 MiB | 20 CPU s, 38 MiB | 1.6 CPU s, 42 MiB | yes |
| 60,000 files, 1,876,738 pieces of 1 KiB | 36 CPU s, 350 MiB | 192 CPU s, 226 MiB | 17 CPU s, 227 MiB | yes |

| Figure | Result | Target | Method |
|---|---|---|---|
| Peak disk use, 48 GB | 1.0006 x the files | 1.02 | `du` every 5 s. Small files cost whole blocks: the Go tree takes 1.28 x its bytes, 1.002 x its source's blocks |
| SIGKILL to first block sent | 1.48-1.49 s (store open at 0.17 s; first whole piece received at 2.3-2.5 s) | 2 s | Three of 12 peers with the 48 GB manifest, load 100-200. With 89% of 48 GB held the store opens in 0.22-0.27 s |
| Last piece to "complete", 96 MB, 600 files, 200 Mbit/s | 37-45 ms quiet, 44-158 ms loaded | | `go test -run - -bench Download ./internal/peer/store` |
| Store throughput, 2 GB in random order, with syncs and read-back | 0.75-1.09 GB/s; on tmpfs 2.1 GB/s quiet, 0.84-1.0 loaded | 1 GB/s: not reliably met on ext4 | same command; `dd` with one sync reached 1.6-1.8 GB/s |

## Operator commands and demo †

Real processes on a 32-core AMD EPYC virtual machine that was heavily loaded by other work (load average 130 to 300).

| Figure | Result | Target | Command |
|---|---|---|---|
| Demo on 2 cores: 30 members, 24 MB, 6 killed and restarted | 30 of 30 identical in 33.9, 36.5 and 37.9 s; 1.07 to 1.09 origin copies by the origin's trace; 0 violations | Under a minute | `taskset -c 30,31 pollen demo` |
| Go source tree: 11,478 files, 128 MB, 4 members, 1 killed | 4 of 4 identical; 1.22 origin copies; 0 violations | Identical | `pollen demo --source "$(go env GOROOT)/src"` |
| A 4.4 GB file and a 1-byte file, 2 members, 1 killed | 2 of 2 identical; 1.02 origin copies; 0 violations | Identical | `pollen demo --source DIR --members 2` |
| Invite 120,000 rows on 2 cores | 4.44 to 4.52 s, 114 MB (3 runs) | Seconds | `GOMAXPROCS=2 pollen invite DIR members.csv` |
| Invite 1,200,000 rows on 2 cores | 43 s, 1,018 MB (1 run) | Linear | The same |
| Publish 6,000 files, 200 MB, page-cached, 4 cores | 0.17 to 0.18 s, 17 MB (3 runs) | | `GOMAXPROCS=4 pollen publish DIR SOURCE` |
| Publish 60,000 files, 2 GB, page-cached, 4 cores | 1.48 to 1.56 s, 40 MB; 3.24 to 4.06 s on 1 core (3 runs each) | Linear | The same |
| Open a file table of 6,000 files and 183,106 pieces (5.9 MB) | 44 ms, 2.9 MB allocated; 473 ms and 30 MB at ten times the size | Linear | `go test ./internal/protocol/manifest -bench DecodeTable` |

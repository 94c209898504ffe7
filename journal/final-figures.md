# The figures of 0.5.0, run by run

[results.md](../docs/results.md) has the medians. These are all the runs: real processes on a virtual machine with 32 cores (AMD EPYC), a new one for each comparison.
The two sides alternate, the older first, without a warm-up. Each release runs with its own lab. 961cd80d, 637c4c2d, d29cf6a0, 701fcb7d and 62483fb7 are builds from the last hours before 0.5.0.
Steal time is the sum over the 32 cores for the whole run, as the host measured it.

## Home links

```sh
long="scenarios/long-80.toml --json --seed $seed --set members=48 --set pack.size=400MB --set network.portable=true --set deadline=210s"
taskset -c 0-15 pollen-lab run $long &                  # without crashes: --set crashes.per_member=0
taskset -c 16-31 pollen-lab run scenarios/lab-200.toml --json --seed $seed
pollen-lab libtorrent $long --set crashes.per_member=0 --python /usr/bin/python3   # in place of the first
```

Every member completed in every run, without a violation.

| Long job | Seed | Stretch p50 / p90 / p99 | Origin copies | CPU s/GB | PSS, MB | Steal, s |
|---|---|---|---|---|---|---|
| 0.4.0, crashes | 901 | 1.130 / 1.208 / 1.358 | 1.07 | 21.8 | | 13 |
| | 902 | 1.112 / 1.176 / 1.215 | 1.07 | 19.2 | | 3 |
| | 903 | 1.127 / 1.251 / 1.512 | 1.08 | 21.1 | | 110 |
| 961cd80d, crashes | 901 | 1.145 / 1.311 / 1.495 | 1.08 | 22.4 | | 156 |
| | 902 | 1.165 / 1.323 / 1.339 | 1.10 | 24.0 | | 359 |
| | 903 | 1.129 / 1.209 / 1.456 | 1.18 | 19.9 | | 3 |
| libtorrent, no crashes | 921 | 0.809 / 2.500 / 3.204 | 5.66 | 24.7 | 412 | 467 |
| | 922 | 0.752 / 2.090 / 2.446 | 5.58 | 22.6 | 414 | 69 |
| | 923 | 0.749 / 1.859 / 2.359 | 5.75 | 21.4 | 411 | 5 |
| 701fcb7d, no crashes | 921 | 1.179 / 1.735 / 2.756 | 1.11 | 24.4 | 16.5 | 454 |
| | 922 | 1.138 / 1.335 / 1.614 | 1.08 | 22.4 | 17.3 | 227 |
| | 923 | 1.115 / 1.244 / 1.344 | 1.09 | 22.5 | 17.9 | 225 |
| 0.4.0, crashes | 931 | 1.103 / 1.178 / 1.383 | 1.08 | 21.6 | 16.4 | 4 |
| | 932 | 1.125 / 1.229 / 1.332 | 1.08 | 21.1 | 14.6 | 51 |
| | 933 | 1.153 / 1.350 / 1.678 | 1.08 | 23.7 | 15.4 | 185 |
| 62483fb7, crashes | 931 | 1.122 / 1.225 / 1.379 | 1.11 | 21.1 | 18.0 | 19 |
| | 932 | 1.167 / 1.514 / 2.434 | 1.09 | 25.6 | 16.9 | 402 |
| | 933 | 1.141 / 1.291 / 1.519 | 1.11 | 23.1 | 18.4 | 79 |

results.md uses the later seeds. The steal time of 62483fb7 includes the `commands` benchmark, which followed each run.
libtorrent maps the pack's files into memory, so its PSS is not comparable.

| `lab-200` | Seed | Stretch p50 / p90 / p99 | Origin copies | CPU s/GB | PSS, MB | Steal, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 901 | 1.148 / 1.485 / 2.45 | 1.15 | 27.9 | | 13 |
| | 902 | 1.115 / 1.303 / 2.12 | 1.17 | 24.5 | | 3 |
| | 903 | 1.152 / 1.606 / 2.97 | 1.17 | 27.2 | | 110 |
| 961cd80d | 901 | 1.230 / 1.989 / 3.57 | 1.31 | 29.3 | | 156 |
| | 902 | 1.257 / 2.073 / 3.70 | 1.26 | 31.0 | | 359 |
| | 903 | 1.171 / 1.502 / 2.79 | 1.31 | 27.2 | | 3 |
| 0.4.0 | 921 | 1.449 / 3.141 / 6.73 | 1.20 | 34.8 | 9.5 | 467 |
| | 922 | 1.124 / 1.410 / 2.66 | 1.26 | 27.2 | 9.0 | 69 |
| | 923 | 1.115 / 1.316 / 2.01 | 1.21 | 25.5 | 9.0 | 5 |
| 701fcb7d | 921 | 1.435 / 2.871 / 8.88 | 1.31 | 32.3 | 10.5 | 454 |
| | 922 | 1.278 / 2.168 / 4.90 | 1.40 | 30.9 | 10.5 | 227 |
| | 923 | 1.177 / 1.592 / 2.95 | 1.53 | 30.6 | 10.2 | 225 |
| b277176 | 931 | 1.124 / 1.431 / 3.86 | 1.27 | 36.2 | 14.3 | 4 |
| | 932 | 1.118 / 1.410 / 2.93 | 1.21 | 35.2 | 13.8 | 51 |
| | 933 | 1.165 / 1.450 / 3.36 | 1.43 | 38.3 | 14.2 | 185 |
| 62483fb7 | 931 | 1.178 / 1.491 / 2.69 | 1.28 | 28.0 | 10.3 | 19 |
| | 932 | 1.339 / 2.625 / 6.22 | 1.46 | 33.5 | 10.4 | 402 |
| | 933 | 1.207 / 1.772 / 3.46 | 1.32 | 29.4 | 10.2 | 79 |

### What is noise and what is not

- **p90 follows steal time.** 0.4.0 has 1.32 in `lab-200` with 5 s of it and 3.14 with 467 s. The new builds had more of it in seven of nine rounds. The seed with equal steal time, 921, shows no loss in p90.
  But b277176 kept 1.45 under 185 s, where 62483fb7 had 1.77 under 79 s. So later builds may be more sensitive to it, or cause more of it.
- **The slowest links lose 1.5 to 3%, whatever the steal time.** At 5 Mbit/s, p50 is 1.124, 1.093 and 1.093 for 0.4.0, and 1.141, 1.125 and 1.120 for 701fcb7d.
  Members receive 1.021 to 1.024 packs where they received 1.000 to 1.001. That fits the [padding between files](file-alignment.md), of which `lab-200` may have 4.4%. No run without padding has confirmed it.
- **Origin copies in `lab-200` rose in all six rounds against 0.4.0**, from 1.15-1.26 to 1.26-1.53. The cause is not known.
- A member's PSS rose by about 1.2 MB.

## Fast links

637c4c2d, seeds 911 to 913 in order; the median member.

| Scenario | Program | Seconds | CPU s/GB |
|---|---|---|---|
| `fibre`, `pack.size=5GB` | 637c4c2d | 16.99, 16.48, 16.32 | 5.86, 5.27, 5.03 |
| | 0.4.0 | 68.2, 57.2, 56.2 | 9.26, 6.79, 6.24 |
| | libtorrent, 4 MiB pieces | 17.36, 17.77, 17.44 | 4.66, 4.75, 4.62 |
| `throughput`, 8 GB, unshaped | 637c4c2d | 16.8, 13.6, 13.7 | 5.60, 4.98, 4.95 |
| | 0.4.0 | Timeout at 60 under 633 s of steal time, 16.3, 15.5 | None, 5.60, 5.32 |
| | libtorrent, 4 MiB pieces, `--encrypt` | 42.8, 46.8, 42.2 | 8.01, 8.61, 7.89 |
| `fibre`, 4 GB, 1 Gbit/s, `disk.flush_delay=30ms` | d29cf6a0 | 32.5, 32.3, 32.2 | |

Part of the bytes come from the origin, so size ÷ time can exceed what a member's uplink allows.

## One member

| `scripts/benchmark.py` | Build | Runs |
|---|---|---|
| `restart --size 48GB --files 6000`: complete | 637c4c2d | 13.8, 16.6, 15.6 s, where the disk alone reads in 12.1, 11.7, 12.0 s |
| The same: a new file is finished | 637c4c2d | 0.36, 0.30, 0.26 s |
| `many_files`, 60,000 | d29cf6a0 | 4.8, 4.9, 5.0 s |
| | 31475d45 | 6.2, 6.1, 5.6 s |
| `commands`, 120,000 members: `invite` of the list; correction; download | 62483fb7 | 1.95, 2.33, 1.69 s; 2.39, 2.49, 2.37 s; 4.0, 4.7, 3.7 s |
| The same: `publish`; `address --erase`; the slowest other | 62483fb7 | 0.59, 0.65, 0.56 s; 0.45, 0.68, 0.44 s; 0.34, 0.38, 0.31 s |
| `commands --files 60000`, one run | 62483fb7 | No figures: the whole script exceeded the 110 s that it was given |
| `commands`, 120,000 members, one run at a load of 60 | d29cf6a0 | `invite` 2.9 s; the others under 0.5 s, apart from the 2 s that `publish` waits |
| `commands --files 60000`, 1,200,000 members, at that load | d29cf6a0 | `invite` 49 s (signing, in parallel); download 21 s; the others at most 5.1 s |

## An earlier comparison

`lab-200`, seed 701: each old build alternated three times with 172ef5e, a build before 0.4.0. Median and worst.

| | b277176 | 172ef5e | 0.1.0 | 172ef5e |
|---|---|---|---|---|
| Stretch p50 | 1.17 (1.19) | 1.15 (1.15) | 1.14 (1.22) | 1.14 (1.17) |
| Stretch p90 | 1.41 (1.53) | 1.52 (1.65) | 1.37 (2.28) | 1.50 (1.70) |
| Stretch p99 | 2.85 (3.26) | **3.44** (3.50) | 2.47 (5.04) | 2.60 (3.43) |
| Origin copies | 1.47 (1.71) | 1.25 (1.26) | 1.25 (1.28) | 1.21 (1.35) |
| Coordinator copies | 0.024 | **0.061** | 0.019 | **0.061** |
| CPU s/GB | 42.5 (42.9) | 38.1 (40.2) | 30.3 (49.7) | **34.8** (39.2) |
| PSS p50, MB | 14.3 (14.6) | 8.8 (8.8) | 9.7 (9.7) | 8.8 (8.8) |

# The figures after the work on speed

[results.md](../docs/results.md) has the current figures, and [final-figures.md](final-figures.md) those of 0.5.0's last hours.

## Measured with the changes

Each change's author timed it, on builds without the later changes. 8e918c83 is 0.5.0 with bug fixes.

| Run | Kind | 8e918c83 | 4837e09a |
|---|---|---|---|
| `lab-200`, seeds 1-3: stretch p50 | Real | 1.139, 1.165, 1.167 | 1.125, 1.117, 1.114 |
| Its p90 | Real | 1.31, 1.36, 1.40 | 1.40, 1.28, 1.23 |
| Its [origin copies](extra-copies.md#results) | Real | 1.35, 1.38, 1.45 | 1.34, 1.30, 1.22 |
| `late-fast-joiners`, seeds 1, 6 and 7: the [late members'](late-members.md) median stretch | Real | 2.71, 4.10, 3.19 | 1.77, 1.78, 1.83 |
| `festival --scale 16`, seeds 4 and 5: the [median wait](entry-swaps.md#the-festival-itself) for a first piece; stretch p90 | Simulated | 796 s; 1.151 | 111 s; 1.103 |

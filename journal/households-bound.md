# No one-for-one schedule completes 90% of `households`

`households` completes 86.4%. The question was whether a better schedule could reach 90%.

Under the trade rule a member receives from partners what it uploads. So it holds at most its uplink's rate times its online time, plus what
the origin gives it. The origin has 20 MB/s for 36 h, which is 54 packs, and completes the most members if it fills the smallest shortfalls first.
A script that shares no code with the simulator drew 120,000 members from the scenario's distributions, with three seeds:

| Assumption: no crashes, no idle uplink, perfect knowledge | By swaps | With the whole budget |
|---|---|---|
| No headers | 87.7-87.8% | 88.9-89.0% |
| 6.5% of headers and acknowledgements | 86.6% | 87.9% |

The simulation is 0.2 points below the bound for swaps. The 5% of members at 1 Mbit/s can upload at most 21 GB of the 48 in any case.

The bound leaves out one source: the pair bound lets a member end 2 pieces ahead with each partner. That is a gift, not a trade, and it is what
[uneven swaps](uneven-policy.md) arrange. They stay off by default for that reason. With them and assist, 92.8% complete. The other remedy is more
time: simulated with `--scale 128`, 87.9% complete in 42 h, 88.6% in 48 h and 98.7% in seven days.

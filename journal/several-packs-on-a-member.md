# Several packs on a member

| Option | Verdict |
|---|---|
| An independent store with `OUTPUT/NAME` as its output directory | Deleting a watched day would look like an unplugged drive, a new pack could be created on an empty mount point, and a move would have one state for each pack |
| **One location, with the pack's name prefixed to each path when its table is decoded** | Chosen. The marker, moves, rules and `verify` needed only a loop over the packs |

All packs are open and the later ones are paused, because a paused download already settles its swaps and maintains its files. A pack that cannot progress for lack of partners therefore delays the later ones until the member skips it.

## Three packs against one

With 16 real members, 960 MB gave stretch p90 1.04 as one pack and 1.11 as three, and the origin sent 1.0 against 1.5 copies. The target is a difference of 2%.

**The cause that grows with the pack.** Progress traces from `systemsim` showed the last members of a pack standing still for as long as the origin sent the first copy of the next one. The limiter put first copies before rescue and assist, also across packs. For 48 GB at 20 MB/s that is 40 minutes without rescue or assist for an earlier deadline. All packs now have one priority and may each always have one transfer running; each pack's seeder still orders its own grants. Strict deadline order was rejected without a trial, because late arrivals to an expired pack could then delay a new one.

The table has stretch p90, and origin copies in parentheses. Each run has 16 members that start together and a budget of four times the middle uplink. Figures are means of three seeds, except the last row, which is one. Real processes used `--upload-limit`, loopback and tmpfs, side by side on overloaded cores. The job's length is its size over the middle uplink.

| Run | Job | Uplinks, kB/s | One pack | Three, before | Three, after | Difference |
|---|---|---|---|---|---|---|
| Simulated | 48 MB, 384 s | 125 | 1.128 (1.1) | 1.193 (1.2) | 1.170 (1.1) | +3.8% |
| Simulated | 48 MB, 384 s | 62-250 | 1.135 (1.3) | 1.219 (3.0) | 1.155 (3.0) | +1.7% |
| Simulated | 192 MB, 1,536 s | 125 | 1.091 (1.1) | 1.128 (1.2) | 1.115 (1.1) | +2.2% |
| Simulated | 96 MB, 3,840 s | 25 | 1.195 (1.1) | | 1.216 (1.2) | +1.8% |
| Simulated | 96 MB, 3,840 s | 12-50 | 1.260 (1.3) | | 1.220 (3.4) | -3.2% |
| Real | 240 MB, 960 s | 250 | 1.068 (1.04) | 1.110 (1.30) | 1.106 (1.08) | +3.6% |
| Real | 540 MB, 2,160 s | 250 | 1.070 (1.04) | | 1.075 (1.03) | +0.5% |

In the shorter real job the change saved origin copies but no measurable time. The remaining difference shrinks as the job grows. At each change of pack the traces show a slower end, several seconds without a partner, and a smaller part of the next first copy for the members that come last.

With unequal uplinks, three packs cost about 2.5 times the origin copies of one. So few members drift apart until some are alone on a pack, and those are rescued. That also explains the negative difference. Larger swarms were not measured.

### Tried without gain

Simulated, 48 MB and equal uplinks, against 1.170:

| Change | p90 |
|---|---|
| Start the next pack once every missing piece is reserved, so that the two overlap | 1.173 |
| Derive the timers from the size of all packs | 1.183 |
| Twice the partner slots, because late members found the others full | 1.177 |

## The audience in simulated histories

An unmodified peer never asks for a pack outside its groups, so histories did not exercise the refusals. Every history with named packs now has an outsider that asks each origin for a session and a patch of the jury's pack, and each public member whose address it has learnt for a session. With those three checks removed from the product, it reported each of them within 17 histories.

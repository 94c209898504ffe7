# The mechanism of uneven swaps

About one household in seven cannot upload the pack in time. A swap of one piece for three stays within the pair bound, but
the swap log assumed one piece each way. [uneven-policy.md](uneven-policy.md) covers who gets such swaps.

## Representation

| Option | Verdict |
|---|---|
| One log entry with three pieces | Not built. Blocks need a third index, and every write-off rule a second case |
| An ordinary swap, and later two gifts | The gifts would be agreed for nothing, which the trade rule forbids |
| Three entries, two of them with an empty transfer that the donor writes off | Chosen |

A receipt and a write-off together leave `sent - received + written off` unchanged, so the limits on sending and the recovery
needed no new rule. The model test held the bound in 60,000 histories with uneven swaps, crashes, lost pieces, wipes and rollbacks.

A donor at a balance of 2 must receive a whole piece before it sends, and the recipient's credit would be 112 KiB. That would
have exhausted every such pair, and stranded a recipient in a small swarm. So the extra pieces count as its credit.

The first design had the recipient dial, with a signed ticket. Behind NAT both sides must be told anyway, so the donor dials
whom its coordinator names, and nothing is verified on the wire. The recipient announces 32 pieces instead of a bitmap of up to
23 kB, which would be 9% of its piece.

## 1,000 real processes

`households-uneven-1000`, seed 1, one run each with `--timer-slack 5ms` on ten cores, at the default limit of router entries. The build was 337f059 with the
[check of claims](false-need.md). The simulator's figures for that build are in parentheses.

| | Off | On, 10% |
|---|---|---|
| Honest members complete | 84.8% (84.4%) | 89.9% (89.2%) |
| Of the feasible ones | 99.9% | 100% |
| Stretch p50 | 1.18 (1.16) | 1.23 (1.31) |
| Stretch p90 | 1.68 (1.40) | 1.36 (1.50) |
| Extra pieces; the most from one donor, of the pack | | 54,460; 9.95% |
| Sessions, counted at both ends | 68,000 | 78,000 + 54,000 uneven |
| Failed dials | 26,000 | 29,000 + 7,000 uneven |
| Most entries in a router | 253 | 256 |
| Coordinator egress for each member | 49 kB | 65 kB |
| Origin copies | 3.9 (2.2) | 4.1 (2.2) |
| Highest pair balance; violations | 2; 0 | 2; 0 |

Other runs shared the cores, most during the first minutes of the run without the setting, so the two p90 figures are not comparable. The fastest
class's early members had a median stretch of 3.1 in it, and 1.9 with the setting. In a repetition of its first two minutes, with a later build and idle cores, the three
quarters of them that had finished had 1.5. With shared cores, `nat.entry_rate_scale = 48` left it at 2.5, so the limit on router entries is not the cause.

A donor's last pieces waited for up to 37 s in its recipients' uplinks, so it now stops 30 s before its end. The median stretch of the second fastest class behind
NAT was 1.41 before and 1.26 after, under different background loads.

### A scale that hid the gain

The scenario first had a quarter of these sizes and rates: 16 KiB pieces, and 16 kB/s for a typical recipient. Blocks, handshakes and stall timeouts
do not shrink with the links. Only 47% of a recipient's uplink became pieces that it received, against 77% now, and the slowest class swapped nothing. **Wrong guess:**
that a saturated CPU was the cause. Those 47% were measured with two thirds of the cores idle.

That scale gave the following, with seed 1, one run each, on two virtual machines of eight cores. A tenth of the members never donate and
always claim to lack a fifth of the pack. The build was commit 23f0a9e with the longer stall timeout below, and the limit on router entries the default.

| | Off | On, 10% |
|---|---|---|
| Honest members complete; of the feasible ones | 80.0%; 96.9% | 81.0%; 98.1% |
| Stretch p50 / p90 | 1.32 / 2.18 | 1.51 / 3.29 |
| Extra pieces; the most from one donor, of the pack | | 46,975; 8.4% |
| A liar's extra pieces, mean / most, of the pack | | 5.8% / 28% |
| Liars complete | 84% | 83% |
| Connections between members | 62,000 | 70,000 + 28,000 uneven |
| Failed attempts | 67,000 | 76,000 + 14,000 uneven |
| Of those, failed punches | 31,000 | 35,000 + 12,000 uneven |
| Most entries in a router | 256 | 255 |
| Coordinator egress for each member | 96 kB | 118 kB |
| Origin copies | 7.1 | 8.1 |
| Highest pair balance; violations | 2; 0 | 2; 0 |
| The machine's CPU, mean / peak | 44% / 94% | 57% / 100% |

Connections and attempts are counted from the members' debug logs, which do not say whether a successful one was punched.

**The promises held, but the gain was 1 point, which is nine members in one run, and stretch p90 rose by half.** The simulator gives
84.2% and 87.9% for the same file, with the later policy of commit 534393c. The real run cannot confirm that, and is biased against the feature:

- With the setting on, the machine was saturated from about 200 s to at least 950 s of 2,700, when most donors are present.
- The links are 40 times slower than real ones, so a piece is one block, and a handshake costs about a third of it.
- The median swap took 22 s, because a block takes 1 s of a recipient's uplink.

The liars got 19% of the extra pieces and finished no more often. One session in six ended with nothing to swap.

## Stalls on slow links

The first runs lost many agreed swaps. Each such swap uses the donor's cap, and the pair rarely meets again.

| Change | Evidence |
|---|---|
| The stall timeout allows for the member's own uplink; a recipient's piece goes first and counts in its backlog | A recipient dropped fast donors while its own piece was queued. Not measured alone: the scenario changed too |
| Four times the stall timeout for an uneven swap | First six minutes of the run above: 1,733 stalls and 1,639 finished swaps before, 144 and 2,857 after. That run also dropped the 40 ms delay line |

The guess that the delay line caused the saturation was wrong: without it the machine was as busy, at the same throughput.

## Cost of a swap

A recipient at the festival has tens of thousands of records, and a viewer lists the open swaps periodically. With 45,000 settled
records that took 57 ms and 6.9 MB; with an index of the unsettled pairs it takes under 1 µs.

Swaps are already agreed in bulk: all requests of a round share one packet for each partner and one ledger sync. In a profile of
members at 50 and 100 Mbit/s on ext4, rounds took 1.8% of the CPU time, the committer 3.3% and the store's commits 5.6%. A message
with several pieces would save none of that, but longer rounds do. Both builds ran at once, on cores that were about 90% busy:

| Rounds of 4 pieces, and of 16 | CPU s/GB | Stretch p50 | Stretch p90 |
|---|---|---|---|
| 12 members, 400 MB on ext4, with a quarter of the rounds in the job, seed 1 | 13.8, 13.0 | 1.35, 1.87 | 2.08, 2.12 |
| Seed 2 | 14.4, 13.5 | 1.42, 1.22 | 1.89, 1.93 |
| Seed 3 | 11.9, 11.4 | 1.83, 1.64 | 2.14, 2.45 |
| `long-80` with 40 members and a sixteenth of each size and rate | 66.1, 59.3 | 1.22, 1.22 | 1.92, 2.34 |

They save 4 to 10% of the CPU time, and p90 was worse each time, so they were not kept.

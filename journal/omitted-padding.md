# Leaving the padding off the wire

## The problem

[Each file starts a piece](file-alignment.md), and the zeros before it were traded like data: 1.7% of the festival's pack, 7.7% with the pieces of uneven swaps, and 2% of `lab-200`.
Every member uploaded that much more, and so did the origin. [Simply not sending them](side-by-side.md) would let a modified member offer only the last pieces of files, and get the pack for a small part of the upload.

## Options

Calculated for the scenarios' log-normal sizes, with pieces drawn at random: the packs that a member receives, if each pair makes 16, 64, 256 or 2,048 swaps in one session.

| Option | Festival, 256 KiB | 1 MiB | Against |
|---|---|---|---|
| Before | 1.017 | 1.077 | |
| Align only files above 512 KiB | 1.015 | 1.063 | A takedown leaves small files whole. Another order of the files saves no more, and 0.5.0 refuses a table that is not sorted |
| Halve the pieces | 1.009 | 1.037 | Proofs grow from 0.4 to 0.7%, and the pair bound halves a pair's rate and an uneven swap's gift |
| Align files to blocks, and erase blocks in a takedown | 1.001 | 1.001 | The store must hold, prove and trade pieces with holes. Members of 0.5.0 would keep the parts. Published packs gain nothing |
| Equal bytes: both omit the smaller padding of a swap | 1.017 | 1.071 | Two padded pieces rarely meet. The picker would have to pair them, against the order of files, and crossing requests cannot be paired |
| A debt of up to 1 piece and 1/16 of the delivered bytes | 1.007, 1.004, 1.004, 1.004 | 1.037, 1.024, 1.021, 1.020 | |
| **2 pieces and 1/16** | 1.007, 1.002, 1.002, 1.002 | 1.037, 1.016, 1.012, 1.012 | Chosen |
| The same, but what a side omits beyond the debt is forgotten at once | 1.007, 1.002, 1.003, 1.004 | 1.042, 1.021, 1.020, 1.020 | |
| 2 pieces and 1/32 | 1.011, 1.004, 1.002, 1.003 | 1.052, 1.025, 1.014, 1.012 | |
| 2 pieces and 1/8 | 1.004, 1.001, 1.002, 1.002 | 1.023, 1.012, 1.012, 1.012 | A debt could take the whole credit window, and leave the pair one block for each round trip |
| 4 pieces and 1/16 | 1.007, 1.002, 1.001, 1.001 | 1.037, 1.013, 1.007, 1.007 | Twice the gain of a modified member |
| 1/16 without a cap | 1.007, 1.002, 1.001, 1.000 | 1.037, 1.013, 1.004, 1.001 | A modified member saves a sixteenth with a single partner |

## Why reciprocity holds

The receiver decides what may be omitted, so the limit needs no agreement, and a member without the file table just asks for nothing.
The debt is stored as bytes written off, a field that every release has and subtracts from the credit window. So no format changed, a rollback to 0.5.0 reads the ledger, and the window's promise now holds for the bytes on the wire:
a member sends at most 16 KiB and an eighth more than it has received. A member that defects could take that much before.

Three simpler versions were dropped on paper:

- **A balance for each session.** Reconnecting would clear it.
- **Counting whatever the partner lets this side omit.** It could name real data, disconnect, and get the whole piece in the repetition. Only what the own table shows as padding counts.
- **Empty blocks, as in a delta transfer.** They would earn credit one by one, and the partner could withhold the last. The transfer ends with its data instead, and the debt is recorded with the receipt.

## Measured

Real processes. 8e918c83 ran with and without this change alone, at the same time on two cores each, which they exchanged for each seed. Other programs loaded the rest of the machine.
The last two rows have 16 members at 10 Mbit/s, 30 ms apart, and 100 MB in 100 files. With 32 KiB a file has as many pieces as the festival's. Each cell has the seeds 1 to 3.

| Scenario | Build | Packs received | Stretch p50 | Stretch p90 | Origin copies | Whole files at half |
|---|---|---|---|---|---|---|
| `lab-200`, 30 members, 10 MB/s | Before | 1.021, 1.030, 1.022 | 1.110, 1.137, 1.184 | 1.29, 1.61, 1.84 | 1.39, 1.33, 1.20 | 75, 75, 72% |
| | Now | **1.004, 1.007, 1.006** | 1.095, 1.102, 1.160 | 1.43, 1.54, 1.67 | 1.48, 1.24, 1.32 | 75, 72, 71% |
| Pieces of 32 KiB | Before | 1.018, 1.017, 1.018 | 1.070, 1.078, 1.088 | 1.10, 1.11, 1.13 | 1.11, 1.09, 1.10 | 56, 40, 72% |
| | Now | **1.005, 1.004, 1.005** | 1.059, 1.059, 1.129 | 1.09, 1.08, 1.18 | 1.08, 1.09, 1.08 | 22, 51, 74% |
| Pieces of 128 KiB | Before | 1.027, 1.029, 1.039 | 1.071, 1.083, 1.082 | 1.08, 1.10, 1.11 | 1.09, 1.10, 1.10 | 18, 40, 56% |
| | Now | **1.009, 1.007, 1.011** | 1.057, 1.051, 1.056 | 1.07, 1.06, 1.08 | 1.06, 1.07, 1.07 | 35, 37, 61% |

The median member was faster in eight of nine pairs; the ninth is unexplained. The first seed of `lab-200` preceded the origin's part of the change.
The packs received include the file table, 0.1% with 32 KiB, and count an origin's pieces with their padding, another 0.1% there.

**The target of 1.003 is missed in these runs.** Their pairs make 50 to 200 swaps, and a debt must first be earned. In the simulated `households` a member has 114 to 132 partners, so a pair makes about 1,500 swaps, for which the calculation gives 1.002.
Going lower takes a larger debt, which is what a modified member would gain.

The simulator has no padding, so the pack was enlarged instead. Complete members, seed 23, one run each:

| Simulated | Without padding | All of it: 1.7%, or 7.7% | What remains: 0.3%, or an assumed 2.1% |
|---|---|---|---|
| `households`, `--scale 16` | 86.88% | 86.59% | 86.83% |
| `households`, `--scale 32` | 86.13% | 85.73% | 86.03% |
| `households-uneven`, `--scale 32` | 93.07% | 92.48% | 92.77% |

Members of 0.5.0 and of this build, drawn anew at each restart, completed `check-crashes` with 30 files together without a violation. So did 120 histories of packs, uneven swaps, remuxes and embargoes in which every pack had padding.

## What went wrong

`check-crashes` with 30 files reported nine violations of the audit's exposure rule, by 1 to 3 kB. A member had received a short transfer and crashed before recording it. The repetition was whole, and earned credit for
its padding, while the audit counts a transfer's first delivery. The zeros at the end of a resumed transfer now earn none (`TestZerosAtTheEndOfAResumedTransferEarnNoCredit`). They are found in the data, since a superseded version may have no table loaded.
The audit is unchanged. The simulated histories had passed: three of four have no padding.

## Is the lead in bytes a weaker promise?

It was judged again, and kept. The brief bounds pieces, and that bound is unchanged. Padding is of no use to its receiver, so before this change a pair's useful bytes had no bound at all: a member could pay with nothing but padded pieces, zeros included.
Counting the debt against the 2 pieces would restore the figure on the wire, but leave a pair with a full debt one direction's window, which halves its rate on a long path. That was not built.

## Cost

- A modified member can end 4 pieces' worth of bytes ahead of a partner instead of 2, from 32 swaps on. Its share cannot exceed the former ninth, but it needs half as many partners for that.
- A debt takes up to half of the earned credit. After a write-off, a pair of under 64 swaps is therefore exhausted somewhat more easily.
- The layout is unchanged, so corrections, takedowns, editions, embargoes and stored packs are too. The picker does not know of padding.
- Uneven swaps themselves omit nothing. `pollen forecast` [leaves out 73% of the padding](bugs/forecast-counts-omitted-padding.md).

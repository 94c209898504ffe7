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

## What went wrong

`check-crashes` with 30 files reported nine violations of the audit's exposure rule, by 1 to 3 kB. A member had received a short transfer and crashed before recording it. The repetition was whole, and earned credit for
its padding, while the audit counts a transfer's first delivery. The zeros at the end of a resumed transfer now earn none (`TestZerosAtTheEndOfAResumedTransferEarnNoCredit`). They are found in the data, since a superseded version may have no table loaded.
The audit is unchanged. The simulated histories had passed: three of four have no padding.

## Cost

- A modified member can end 4 pieces' worth of bytes ahead of a partner instead of 2, from 32 swaps on. Its share cannot exceed the former ninth, but it needs half as many partners for that.
- A debt takes up to half of the earned credit. After a write-off, a pair of under 64 swaps is therefore exhausted somewhat more easily.
- The layout is unchanged, so corrections, takedowns, editions, embargoes and stored packs are too. The picker does not know of padding.

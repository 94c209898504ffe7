# Each file starts a piece

## The problem

Files followed each other without a gap, so the first and last piece of a film also held its neighbours. A piece is verified and traded whole. That had three effects:

- A member kept up to 512 KiB of a taken-down file: all of a clip of 500 kB.
- After a member deleted one film, its intact neighbours showed 99% until the shared pieces were fetched again.
- The layout depended on the pack's history. The same files, published again after the loss of a correction's record, got another root and were sent once more.

## Options

Padding is traded like data. The figures are calculated for 48 GB in 6,000 files with the scenarios' log-normal sizes (`TestPaddingOfTheFestivalPack`).

| Option | Padding, 256 KiB pieces | 1 MiB pieces | What a takedown leaves |
|---|---|---|---|
| Before: align files above 512 KiB, only in large pieces | 0 | 6.28% | Up to 512 KiB of any file |
| Align those at every piece size | 1.51% | 6.28% | Small files, whole |
| **Align every file, if that adds at most 1/64 or 16 pieces** | 1.73% | 7.72% | Nothing in this pack |
| Align every file always | 1.73% | 7.72% | Nothing; but 1,000 files of 100 bytes take 160 times their size |
| Do not send the padding | 0 | 0 | Nothing; but pieces of unequal size break "one piece for one". [Built later](omitted-padding.md), with a limited debt |
| Erase the file's part of a shared piece | 0 | 0 | Nothing; but nobody can then verify or supply the neighbour |

The guess was that small files would be the expensive part. They add 0.22 points, because most of them already follow or precede a large one.

Simulated with 7,500 members, seed 11 and one run each, by enlarging the pack: `households` completes 86.33% without padding and 86.03% with it. `households-uneven` completes 91.76% with its former padding and 91.64% with the new.

The 16 pieces [later became 64](bugs/takedown-confirmed-despite-shared-piece.md).

## Corrections

Only a boundary between new neighbours is decided anew. A run of published files keeps its offsets within the pieces, so a pack of an earlier release keeps its root, and a film that replaces a placeholder in it gets pieces of its own.
The table stores a gap of less than one piece. A long file of an old pack therefore cannot both keep its offset and be separated from a new file before it; it keeps the offset.

Three of four simulated histories still use the former layout, because shared pieces are the harder case and remain in use.

## Tests

`TestLargeFileSharesNoPieceInAnyCorrection` replaces `TestFileSharesAtMost512KiBInEveryCorrection`. `TestTakedownLeavesNoByteOfAClip` replaces the expected failure `takedown_leaves_shared_pieces.py`, on real processes, and
`TestLostCorrectionKeepsItsVersion` replaces `TestKnownIssueLostCorrectionIsRepublishedWithoutAPatch`. `TestPackedVersionKeepsItsPiecesAndIsolatesNewFiles` replaces `TestKnownIssuePackOfAnEarlierReleaseSharesTwoLargePieces`.
`TestLimitSharedPieceOutlastsATakedownUntilACorrection` shows what stays beside many small files, and that a correction removes it.

# A takedown was confirmed while a shared piece kept the file (partly open)

- **Found by** a model that [audited the limits](../limits-audit.md).
- **Symptom.** In a pack of many small files, hidden files kept the part of a taken-down file that shares a piece, which is all of a clip. The member confirmed the takedown.
- **Cause.** A piece has one hash, so its other files need those bytes. Members withheld the confirmation only for a file of over 512 KiB.
- **Fix.** A member confirms only when it holds no piece with a byte of the file, whatever its size. With that alone, the demo's own pack of 60 files could confirm no takedown: its padding exceeded the 16 pieces that every pack may spend, so its films shared pieces. That allowance is now 64 pieces, so no pack of up to 64 files shares one.
- **Still open.** In a larger pack of small files the bytes stay until a correction omits the file. The origins need it until then too: a tester deleted it, and a new member lacked five neighbours. The manual had denied that, and the command now says so.

| Option | Against |
|---|---|
| Pieces of its own for every file | 1,000 files of 100 bytes take 160 times their size. [Omitted padding](../omitted-padding.md) does not help, since its debt is a sixteenth of the delivered bytes |
| Drop the shared piece at the takedown, as an inactive pack does | A member that has not finished the neighbours then never gets them, and in a layout of an earlier release a neighbour is a film |
| `takedown` publishes the correction itself | It needs the neighbours' bytes for the new root, so the source on that machine. A scheduled takedown has no command at its time |
| Erase only the file's part | [Tried](../limits-audit.md#attempts-without-a-new-format). It needs a new format of the pack and of the swap |

- **Test.** `TestLimitSharedPieceOutlastsATakedownUntilACorrection` now requires the withheld confirmation, and no byte after it. `TestStatusNamesATakenDownFileThatSharesAPiece` and `TestSmallFilesShareNoPieceIfTheyAreFew` cover the two changes. The histories publish the correction for a shared piece of any file.
- **Cost.** Up to 48 more pieces of padding in a new pack: the sample of 24 MB grows by 1.7%. Such a takedown stays unconfirmed until the correction. A member of 0.5.0 still confirms it.

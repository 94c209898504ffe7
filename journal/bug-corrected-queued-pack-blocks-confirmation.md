# A corrected queued pack keeps another pack's takedown unconfirmed

A model that tested the core under load and wrote none of the code found it. A pack without its new file table confirmed nothing while it had any earlier version, even one without a piece.

It now confirms if no version has a piece of a file, and its directory has no file. It also confirms if earlier tables identify all of its data, have digests and are newer than any recovery: the takedown then lists whatever it covers. That costs one stat call for each file at each scan. [Other packs still wait](bug-open-in-storage.md) for their turn.

Tests: `TestCorrectedPackWithoutAnyPieceConfirmsBeforeItsFileTable` and `TestCorrectedPackConfirmsBeforeItsFileTableIfEarlierTablesIdentifyItsData`.

# A corrected queued pack keeps another pack's takedown unconfirmed

A model that tested the core under load and wrote none of the code found it. A pack without its new file table confirmed nothing while it had any earlier version, even one without a piece.

It now confirms if no version has a piece of a file, and its directory has no file. With either, it [fetches its table first](takedown-waits-for-queued-table.md).

Test: `TestCorrectedPackWithoutAnyPieceConfirmsBeforeItsFileTable`.

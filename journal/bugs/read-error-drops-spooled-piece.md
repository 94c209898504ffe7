# One read error drops a piece that is owed or shared

Reading the code showed it. Before a file is deleted or overwritten, such pieces are copied to the spool. That skipped a piece after any error. It now reads the piece again, and skips only one that is wrong, locked or unreadable from the medium. Any other error stops the operation, which is retried.

Test: `TestPurgeKeepsASharedPieceAfterATransientReadError`.

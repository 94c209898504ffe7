# A restored backup displaced or blocked finished files

A model that tested the fixes of a member's files and wrote none of them found it. An old partial file that was copied back passed for an interrupted repair, so the verified film became an edit. A backup from before a correction, given as the location, paused the member with "was not created by Pollen".

A partial file beside an unmodified finished one is now deleted. In a directory that was moved by hand, a replaced file of a retired version becomes an occupant and is retained. A withdrawn one stays, since the member may have put it back. Tests: `TestRestoredPartialFileDoesNotDisplaceTheFinishedOne`, `TestBackupFromBeforeACorrectionBecomesTheOutput`.

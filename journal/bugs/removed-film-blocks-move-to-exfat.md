# A removed film filled the target of a move

A model that tested a member's files and wrote none of the code found it. Its sparse partial file was copied at its full length to exFAT.

Before a move to a volume without sparse files, the few pieces of removed files go to the spool, and the other partial files are counted at their length. Test: `TestRemovedFileTakesNoSpaceOnATargetWithoutSparseFiles`.

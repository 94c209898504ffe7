# Faults that the storage histories found

New simulated histories unplug drives, copy directories by hand and share contents between packs. On 9608cf5, 11 of the first 32 seeds fail, with lost pieces, abandoned files and false confirmations. After those bugs had been fixed, 2,000 seeds showed these:

| Symptom | Cause | Fix |
|---|---|---|
| A drive that was unplugged during a start lost its pieces | The marker and the partial directory were created with their parents, in the mount point, after the check of presence | Neither creates a parent, and presence is checked again before a record is changed |
| A copy by hand during a correction lost pieces | Files that the new version had yet to verify had no metadata, and lost their ownership | They are hashed |
| Moved files returned to an unplugged source after a loss of power | Their deletion was synced only at the end, when the drive was absent | Each is synced, or becomes a leftover, which outlasts the absence |
| A takedown was confirmed, or a pack complete, beside a locked leftover | Leftovers were checked only when a takedown arrived | The store checks them |
| A purge emptied the spool of a correction that could not be opened | It took that version for a superseded one | It skips it |
| A prepared target passed for a move by hand, when the unplugged source had only skipped files | Those had just been exempted everywhere | They are exempt only for a directory without a marker |
| A skipped file lost its name after a loss of power and a copy by hand | Its rename was undone, and the copy cleared its ownership | A partial file with a free final path keeps it |
| A move went on without an absent source that had a small finished file | Only files with a held piece counted | Owned files count too |

Tests: `TestStorageHistories`, `TestMoveWaitsForAnUnpluggedSourceThatHasOnlySkippedFiles`, `TestSkippedFileWhoseRenameWasUndoneReturnsAfterACopyByHand`, `TestDriveThatIsUnpluggedDuringAStartLosesNoPiece`, `TestCopyByHandDuringACorrectionKeepsTheUnverifiedFiles`, `TestLeftoverWithholdsTheConfirmationOfAnEarlierTakedown`.

# An unplugged drive cost a preloaded member its pieces

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The drive vanished while the member hashed its files. 117 of 163 MB were withdrawn, although every byte was on it.
- **Cause.** `EIO` counted as damage, and the presence check was an `lstat`, which a shut-down ext4 answers from its cache. Copies, trims and the decryption stored zeros or skipped data for the same error, and five JSON files read as empty.
- **Fix.** An I/O error is damage only if it recurs, through a new handle, between two successful syncs of the marker ([failed reads](../failed-reads.md)). An unreadable JSON file pauses the store.
- **Test.** `TestDriveThatFailsAtAnyCallLosesNoPiece` (9 of 18 cases failed before), `TestHandleOfAFormerMountLosesNoPiece`, `TestUnreadableListOfOccupantsIsNotEmpty`
- **Cost.** Four syncs for each extent in a bad sector.

# A transient read error makes edited copies, or ends the member

A model that tested the core under load and wrote none of the code saw both while `strace` made reads fail with EIO. Go tests then reproduced them.

**Causes.** A correction took a file that it could not hash for an edit, and a repair did so with one that it could not compare. A pack that failed to open paused only if it had progress, which the same error hid.

**Fix.** A file whose contents an I/O error hides counts as locked until it can be read. If its timestamps show that nobody wrote it, a repair reuses it as the partial file, so a bad sector is still repaired. An I/O error while a pack opens always pauses that pack.

**Cost.** A file with both a bad sector and new timestamps [waits for 5 minutes](bad-sector-blocks-replacement.md).

**Tests.** `TestReadErrorDuringACorrectionMakesNoEditedCopy`, `TestReadErrorDuringARepairMakesNoEditedCopy`, `TestReadErrorOnlyDelaysATakedown`, `TestCorrectionReplacesAFileThatAReadErrorHidesAfterALostOwnership` and `TestReadErrorPausesAPackWithoutReadableProgress`.

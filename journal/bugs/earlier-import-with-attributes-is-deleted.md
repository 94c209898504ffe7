# A withdrawal deletes a copy by `cp -a` that an earlier release imported

It remained after [an earlier fix](earlier-import-is-deleted.md). Such a copy has a change time after its modification time, like a download.

**Fix.** Linux has a birth time that no copy preserves. At an upgrade, a file that was created after its modification time is now an import, as on Windows. A move to another volume gives downloads such times too, so the marker must be an original, and no younger than the file.

On the real programs, after an upgrade from 9608cf5, the copy stayed. A download was still withdrawn and taken down, also after `mv` to another volume.

[Other copies](open-in-storage.md) still count as downloads.

**Test.** `TestEarlierImportWithPreservedAttributesIsKept`.

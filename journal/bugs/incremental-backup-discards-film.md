# A restore with new modification times displaced a finished film

A model that tested the fixes of a member's files and wrote none of them found it. The backup had the film and a stale partial file, and the film became an edit.

The [earlier fix](restored-copy-discards-film.md) recognized the film only by its modification time. Its size and edge checksum now suffice, and the file is then hashed. Test: `TestRestoredPartialFileDoesNotDisplaceAFinishedOneWithANewModificationTime`.

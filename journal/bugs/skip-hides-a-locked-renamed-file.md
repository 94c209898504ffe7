# Skip hid a locked film that was removed and renamed

The history Storage 802 found it. A film was open in a player while the member removed it, a correction renamed it, and the member chose Get and then Skip. It left the output directory, although Skip keeps what is there.

The new version had no file at the new path, so it marked the removal as done, which ends a delivered file's exemption from Skip. It now waits while a locked occupant has the file's size, unless the film is taken down. Test: `TestSkipKeepsALockedFileThatWasRemovedAndRenamed`.

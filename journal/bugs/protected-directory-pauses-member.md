# Remove in a read-only directory paused the member

A model that tested a member's files and wrote none of the code found it. A new film did not arrive meanwhile.

The check before a removal renames the file to itself, which needs no permission, and the later failure counted as a fault of the disk. It now blocks only that file. Test: `TestFileThatCannotBeDeletedDelaysOnlyItself`.

# A new location with another cut replaces an unplugged directory

A model that tested a member's files and wrote none of the code found it. It counted as a move by hand, so the film's takedown was confirmed. A directory without a marker no longer does if an owned file has another size there.

Test: `TestDirectoryWithAnotherCutDoesNotReplaceAnUnpluggedOne`.

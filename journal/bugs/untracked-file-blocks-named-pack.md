# An untracked file pauses another pack

A model that tested a member's files and wrote none of the code found it. After a loss of the state, a directory of the default pack became a named pack, and a former download was reported as a conflict. A pack read only its own list. It now also gives edited names to the untracked files of other packs, which costs a read of their lists.

See [the shared cause](file-provenance.md). Test: `TestUntrackedFileYieldsItsPathToAnotherPack`.

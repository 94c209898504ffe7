# An output directory that disappears with its state

A review by a model found that the default layout, with the state inside the output directory, defeated the check for an
absent directory in two ways.

**A correction while it is absent** recreated it, because opening the store created the state directory. The peer has
already created that directory to lock it, so the store now requires it.

**`join INVITATION --output DIR` after DIR was renamed** cannot be told from a first start by anything in DIR.

| Option | Result |
|---|---|
| Log a line and start again (before) | Downloads the whole pack again, and the member's history counts as lost |
| Ask the coordinator whether the member had a device | Also refuses a new computer, and needs a coordinator |
| Search the parent directory for the identity | Misses a move elsewhere and an unplugged drive |
| A hard link in the profile, whose link count tells deleted from moved | Works on one volume only |
| An empty file in the profile for each operator and location | Chosen. A directory that was deleted on purpose also needs `--download-again` |

The same review found that a file moved out and back while the peer ran was fetched whole (2.09 MB for 2 MB), because
imports ran only at a start. Each scan now also checks the final path of every file that lacks pieces.

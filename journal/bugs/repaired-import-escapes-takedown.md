# A repaired file still counts as imported

A model that tested a member's files and wrote none of the code found it. The member moved an import away, and the copy that Pollen then downloaded outlasted its takedown. An import ended only after Remove. It now ends whenever a new copy takes a free final path, except for a rename.

See [the shared cause](file-provenance.md). Test: `TestFileDownloadedAfterTheLossOfAnImportIsNotKept`.

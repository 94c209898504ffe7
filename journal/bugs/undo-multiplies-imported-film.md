# Each undo and redo adds a copy of an imported film

A model that tested a member's files and wrote none of the code found it. The copy of a kept file counted as imported by its digest. Writing it now ends the import.

See [the shared cause](file-provenance.md). Test: `TestUndoAndRedoKeepOneCopyOfAnImportedFile`.

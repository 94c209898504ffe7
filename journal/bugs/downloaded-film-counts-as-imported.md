# A film that is downloaded after Remove counts as imported

A model that tested a member's files and wrote none of the code found it. It outlasted its takedown. Writing a new copy now ends the import of its digest.

See [the shared cause](file-provenance.md). Test: `TestFileDownloadedAfterTheRemovalOfAnImportIsNotKept`.

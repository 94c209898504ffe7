# A renamed import stays under its former name

A model that tested a member's files and wrote none of the code found it. A correction handed over only a file with an equal piece, so a small file was kept and also copied. An imported file with the same digest is now renamed, and its pieces are imported in place.

See [the shared cause](file-provenance.md). Test: `TestImportedFileWithoutAnEqualPieceIsRenamed`.

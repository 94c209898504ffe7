# One directory paused the whole pack

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** No file of a correction arrived if it added a subdirectory to a read-only directory, or if the member's own file had the name of a removed directory.
- **Cause.** Every directory had to exist before any piece was fetched.
- **Fix.** A forbidden directory blocks only its own files, which are named as locked. One with only skipped files is not required.
- **Cost.** After such a failure, directories are created and synced one at a time.
- **Tests.** `TestReadOnlyDirectoryDelaysOnlyItsNewSubdirectory`, `TestOwnFileAtThePathOfARemovedDirectoryDelaysNothing`
- **Later.** A directory that cannot be searched was fixed with [the written list](../written-list.md). `TestUnsearchableDirectoryDelaysOnlyItsFiles`

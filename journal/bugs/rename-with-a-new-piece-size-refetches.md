# A rename with a new piece size downloads a film again

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** A member without free space fetches part of a film that it had: 16 of 32 pieces in the test. The result is correct.
- **Cause.** A file was handed over only if it had an equal piece, so it was retained, and reclaimed during its import. With the same piece size, or with space for a copy, only the table is fetched.
- **Fixed** with [the written list](../written-list.md). Test: `TestRenameWithANewPieceSizeFetchesOnlyTheTable`

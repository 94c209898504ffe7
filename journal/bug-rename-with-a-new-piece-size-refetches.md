# A rename with a new piece size downloads a film again (open)

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** A member without free space fetches part of a film that it had: 16 of 32 pieces in the test. The result is correct.
- **Cause.** Not traced. With the same piece size, or with space for a copy, only the table is fetched. No fix was tried.
- **Expected failure.** `TestKnownIssueRenameWithANewPieceSizeIsFetchedAgain`

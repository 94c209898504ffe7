# A move takes another organizer's files

A model that tested a member's files and wrote none of the code found it. Two downloads had used one directory, and Change location moved the files of both. The lists named no operator. Their names now have the operator's key, which costs a read of the identity at each use.

See [the shared cause](file-provenance.md). Test: `TestMoveLeavesTheFilesOfAnotherOperator`.

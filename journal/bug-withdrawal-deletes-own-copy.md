# A withdrawal deletes the member's own copy (open)

A model that tested a member's files and wrote none of the code found it. An imported film goes to `.pollen`, where retention ends it, because nothing tells it from a downloaded one.

A fix recorded the digests of imported files, left a withdrawn one at its path and gave a replaced one an edited name. After a loss of the state every file is imported, so two rounds of tests found regressions:

- A takedown was confirmed while a downloaded film was on the disk, once a move or the expiry of its version had lost track of it.
- A correction of 10 bytes fetched a whole film, or paused the member, [also after a second fix](bug-renamed-imported-film-is-fetched-again.md).
- Each correction renamed the member's own film at the path of a removed one.

A false confirmation is worse than the loss of a copy of published contents, so the fix is undone. A complete one must keep the path of each released file across moves and expiry, for takedowns and for the importer.

Tests: `TestKnownIssueWithdrawalHidesAnImportedFile` shows the bug, and `TestFileThatIsImportedAfterALostStateIsRetainedAndReused` guards against the regressions.

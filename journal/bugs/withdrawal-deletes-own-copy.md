# A withdrawal deletes the member's own copy

A model that tested a member's files and wrote none of the code found it. An imported film went to `.pollen`, where retention ended it, because nothing told it from a downloaded one.

A first fix recorded the digests of imported files, left a withdrawn one at its path and gave a replaced one an edited name. After a loss of the state every file is imported, so two rounds of tests found regressions:

- A takedown was confirmed while a downloaded film was on the disk, once a move or the expiry of its version had lost track of it.
- A correction of 10 bytes fetched a whole film, or paused the member, [also after a second fix](renamed-imported-film-is-fetched-again.md).
- Each correction renamed the member's own film at the path of a removed one.

A false confirmation is worse than the loss of a copy of published contents, so that fix was undone. The second differs in three ways:

- A list of the downloaded files is in the output directory, so after a loss of a separate state they do not count as the member's. The marker alone was rejected as evidence: a directory that Pollen has used can also have the member's files.
- The paths of the kept files are stored, before each rename. The importer, moves and takedowns read them, and need no table.
- A kept file is renamed when a selected file needs its path, and not by the correction.

It costs one synced write of the list for each scan that follows a finished file. With 50,000 files, a real member's peak memory rose from 49 MB to 63-69 MB, in one download and one restart. The successor of an imported file needs its own space. If all of `.pollen` is deleted, every file counts as the member's, so later withdrawals leave it in place.

Tests: `TestCorrectionKeepsAnImportedFileThroughAPowerLossAtEveryWrite`, the others in `imported_files_test.go`, and `TestFileThatIsImportedAfterALostStateIsRetainedAndReused`.

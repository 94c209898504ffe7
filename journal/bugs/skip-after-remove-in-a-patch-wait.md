# A film that was removed and then skipped during the wait for a patch came back

- **Found by** a model that tested the pages and wrote none of the code.
- **Symptom.** With the patch, the member fetched the film again, although its preference was Skip.
- **Cause.** A removal without the file table left the film's stamp and its mark in the record, so the next version took it for a finished file that was lost. A removal on a full disk did the same.
- **Fix.** It ends both, with the function that a takedown uses.
- **Test.** `TestFileThatIsRemovedWithoutItsTableAndThenSkippedStaysSkipped`
- **Cost.** None.

# A build's store was deleted after a passing fault, which blocked its pairs

A model that read 0.5.0 and wrote none of the code suspected it. A pair with an open swap of a deleted build trades nothing.

**Cause:** any error but a full or failing disk counted as damage, also a lack of descriptors or a scanner. A store that kept failing also used up every retry, so no later build was downloaded.

**Fix:** only an absent or invalid file is damage, and the retries are separate. A damaged store with open swaps stays as an archive without pieces, so its pairs write those off and go on.

**Test:** `TestStoreThatCannotBeOpenedNowIsKept`, `TestDamagedStoreStaysAsAnArchiveWhileItHasOpenSwaps`.

**Cost:** None.

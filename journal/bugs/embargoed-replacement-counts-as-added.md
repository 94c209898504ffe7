# A file that was replaced under embargo counted as added and withdrawn

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** After the correction of one subtitle, the page said "added 1 file, withdrew 1 file".
- **Cause.** A member matches files by contents or path, and an embargo hides the path.
- **Fix.** A file that joins an embargo replaces one that leaves it in the same correction. If more join than leave, the list later marks each as "changed". Only the counts and marks depend on this.
- **Cost.** Exchanging one embargoed file for an unrelated one also counts as a replacement. A member cannot tell the two apart without the key.
- **Tests.** `TestCorrectionCountsEmbargoedFilesByEmbargo`, `TestPageFollowsEmbargoedFilesAndCorrectionsOfTwoPacks`

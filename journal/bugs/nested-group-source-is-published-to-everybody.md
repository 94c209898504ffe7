# A correction published a group's pack to everybody

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. The jury's source was a subdirectory, or a longer prefix, of the default pack's. The next correction of the default pack gave its film to every member, without a question.

**Cause:** the guard compared sources only for equality, and skipped a correction from the same directory.

**Fix:** a version that adds or changes a file inside another group's source needs `--group`. Comparing contents instead would also refuse a logo that both packs have, and miss a film that the jury's pack does not have yet.

**Test:** `TestSourceThatContainsAGroupsSourceNeedsItsAudience`.

**Cost:** None.

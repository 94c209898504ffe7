# A history expected a choice to follow a file into another embargo

**Found by** the simulated history Embargo 3003255: "the output lacks" a file.

**What happened.** A member removed a released file. A correction exchanged its contents with those of a file under a second embargo. `pollen publish` takes that only
with `--outside-embargo`; the histories omit its review. The member kept the path that it had removed empty, and delivered the other. It lost no delivered file.

**Cause.** The check compares whole contents, so it expected the removal to follow them. But each embargo conceals a file's digest with its own key, which the
member did not have yet. To the member, the removed file had been replaced, which keeps a removal, and a new encrypted file had been added.

**Fix.** In the check, contents that change both their path and their public digest may take the choice of either path. A file that was finished and
not chosen must still stay. The product is unchanged, and the manual states the limit. Matching the choices again at the release would delete a preloaded
file at its premiere, which the store [avoids on purpose](../docs/manual/embargo.md#corrections-choices-and-takedowns).

**Test.** `TestHiddenRenameAllowsAChoiceByPathExceptForAFinishedFile`. The history fails without the change and passes with it.

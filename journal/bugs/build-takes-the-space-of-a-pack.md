# A downloaded build took the space of the pack

A model that tested 0.5.0 and wrote none of the code found it. With 6 MB to spare the pack paused for good, behind a build that could not be staged.

**Cause:** the build's store ignored the packs.

**Fix:** a build is not downloaded, and a stored one is deleted, while it makes the difference for a pack. "Delete it whenever the spare space is negative" was rejected: a member whose packs do not fit anyway would never update. An update that the member needs to trade at all does not yield.

**The first fix** deleted the build without a trace event, so `exercise_together.py` with seed 11 reported lost pieces after a full disk. The deletion is now traced, in this case only.

**Test:** `TestBuildIsNotDownloadedIntoTheSpaceOfAPack`.

**Cost:** The state and the program count as if they were on the output's volume, so an update can wait for a pack that has under about 35 MB to spare elsewhere.

# A failed build with a mistyped version blocked every lower one

A model that tested 0.5.0 and wrote none of the code found it. Those who had tried it reported "failed" for the good release too.

**Cause:** one failure covered all lower versions.

**Fix:** failures are a set, and a report names the rollout's version if that has failed. Programs of 0.5.0 keep their rule, so those that have tried the mistyped build need a higher version.

**Test:** `TestFailureOfAHigherVersionRejectsNoLowerOne`, `TestReportNamesTheFailureOfTheOfferedVersion`.

**Cost:** None.

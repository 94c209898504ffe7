# `held_bytes` of a correction counts the previous version

The cluster load with seed 73001 showed it: a member's `held_bytes` fell from 25,375,899 to 22,478,848 over a restart. No piece was lost. Its trace has 1,370 pieces restored and 182 fetched, about the size of the replaced film. The count also fell for 13 other members.

**Cause.** Until a correction's file table arrives, and during its import, the previous version counts as progress. The status gave that estimate as held bytes of the new version, including a film that was about to be replaced.

**Fix.** `held_bytes` has only the pieces of the stated version, and the new `carried_bytes` has the estimate. In a rerun of that seed, no downloading member's count of that version fell. That run failed other rules, because a paused member died of SIGHUP in the second in which the launching shell exited. A run in the foreground passed all 363,570 checks.

**Cost.** The progress bar, the page and the dashboard show the sum, which still falls when the table arrives. Nothing earlier tells a member what a correction replaces. A script that wants that figure must add both fields.

**Test.** `TestHeldBytesOfACorrectionExcludeThePreviousVersion`.

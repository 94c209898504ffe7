# A build was installed after the operator had stopped its rollout

A model that tested 0.5.0 and wrote none of the code found it. It was staged and waited for a film, while updates were off or no coordinator answered.

**Cause:** the permit was consumed at staging, and never expired.

**Fix:** a permit lasts 10 s, also on the wall clock. A build that could start and has none asks again, which also brings the newest rollout. Discarding the build when updates are turned off would have left the outage.

**Test:** `TestBuildThatHasWaitedNeedsANewPermit`, `TestStagedBuildAsksForANewPermit`.

**Cost:** One more query for a build that has waited.

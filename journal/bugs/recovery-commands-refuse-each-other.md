# After a recovery, publish and takedown each demanded the other first

A model that tested the operator's tools and wrote none of the code found it by following the runbook. A correction and a scheduled takedown followed the backup, and the pack stayed unserved.

**Cause.** The lost correction got a new version, which `publish` refused while a takedown's paths were lost. `takedown` refused while a version was lost.

**Fix.** The [catalog has the paths](missed-takedown-omits-later-cut.md). Where it lacks them, a version that replaces a lost one is accepted, and the takedown is marked as incomplete, so that nobody counts as confirmed until it is repeated. Two lost packs could also wait for each other; such a replacement now waits only if it adds a file to the takedown itself, and the message names every lost version.

**Tests.** `TestLostCorrectionsArePublishedDespiteAScheduledTakedown`, `TestReplacementOfALostVersionMarksATakedownWithoutPaths`.

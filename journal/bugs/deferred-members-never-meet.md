# Members that had deferred a pack kept missing each other

- **Found by** a model that tested the fixes to trading and wrote none of the code.
- **Symptom.** Two members could complete each other, and were at 50% after 240 s.
- **Cause.** Each [tried the pack again](unserved-pack-blocks-others.md) two minutes after its own last attempt.
- **Fix.** A deferral ends at the next even minute of the wall clock.
- **Limit.** Clocks that differ by over 15 s can still miss each other, until the later packs are finished.
- **Test.** `TestDeferredPacksReturnAtTheSameTimeOnEveryMember`

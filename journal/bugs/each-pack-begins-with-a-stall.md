# Each pack begins with another stall of the same partners

- **Found by** `TestAssistServesNamedMembersThatMakeNoSwap`, which failed 4 of 48 runs, where 0.5.0 failed none.
- **Symptom.** A named member with a slow uplink lacked up to 7% of two packs at their deadline.
- **Cause.** The fix for [a build that blocks the pack](idle-build-session-blocks-the-pack.md) gave each content its own backoffs. At the second pack the member met all the partners that had stalled in the first, and lost about 7 s. A free rider also got one more block for each pack.
- **Fix.** Packs share the refusals for a stall. A stream and a build keep their own. The test then passed 140 of 140 runs.
- **Test.** That one, and `TestRefusalForAPackDoesNotBarAStream`

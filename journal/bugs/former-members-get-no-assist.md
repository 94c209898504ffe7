# Members of 0.5.0 that prefer another origin got no assist

- **Found by** a model that tested the [one owner of assist](../assist-owner.md) and wrote none of it. That fix caused it.
- **Symptom.** With two equal origins of the new build, half of the members of 0.5.0 never got a piece of assist.
- **Cause.** They state their shortfall only to the origin that they rank first.
- **Tried.** Answering a shortfall with `IsDamaged`, so that the member asks the next origin. Its unit test passed, but unnamed members of 0.5.0 then ask the next only for rescue.
  Giving the other origins a part of the limit would let a modified member draw a tenth at each.
- **Fix.** An origin that does not assist relays each claim to the one that does. That applies its order, the member's tenth and the limit, and stores a batch as given. The relaying origin then sends it. Named members do follow `IsDamaged`, and so get the largest origin's rate.
- **Found in that fix** by another tester: the whole shortfall was charged at once, and a correction lost it, which left a named member at 64%. Hence the batches of at most 0.5% of the pack, and the referral.
- **Cost.** One message between origins, up to a second more for such a member, and at most one batch a second. A batch that is not sent stays counted. New members do not use it, so it can go with the support of 0.5.0.
- **Tests.** `TestShortfallAtAnotherOriginIsServedAndChargedOnce`, `TestRelayedClaimsShareTheTenthOfTheirMember`, `TestNamedMemberIsReferredToTheOriginThatAssists`

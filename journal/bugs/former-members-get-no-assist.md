# Members of 0.5.0 that prefer another origin got no assist

- **Found by** a model that tested the [one owner of assist](../assist-owner.md) and wrote none of it. That fix caused it.
- **Symptom.** With two equal origins of the new build, half of the members of 0.5.0 never got a piece of assist.
- **Cause.** They state their shortfall only to the origin that they rank first.
- **Tried.** Answering a shortfall with `IsDamaged`, so that the member asks the next origin. Its unit test passed, but real members of 0.5.0 then ask the next only for rescue.
  Giving the other origins a part of the limit would let a modified member draw a tenth at each.
- **Fix.** An origin that does not assist relays each claim to the one that does. That applies its order, the member's tenth and the limit, and stores the whole shortfall as given. The relaying origin then sends it.
- **Cost.** One message between origins, up to a second more for such a member, and pieces that it no longer needs stay counted. New members do not use it, so it can go with the support of 0.5.0.
- **Tests.** `TestShortfallAtAnotherOriginIsServedAndChargedOnce`, `TestRelayedClaimsShareTheTenthOfTheirMember`

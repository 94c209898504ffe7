# An outage of the origins during an urgent pack stopped all trading

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** `serve` died, or reached its total, during the first copy of a pack with an earlier deadline. Nobody traded the later pack, although the swarm had all of it.
- **Cause.** A member [deferred a pack](unserved-pack-blocks-others.md) only if an origin stated a fault of its source.
- **Fix.** It also does so while every origin is unreachable, if it has no piece of the pack or is starved, and has gained none for 15 s.
- **Second fix.** A model that tested this cut one member's own link for 35 s. That member then took the later pack from the origin, alone, for up to 2 minutes.
  Any origin's status now ends such a deferral: `TestAnswerOfAnOriginEndsOnlyTheDeferralOfAnOutage`.
- **Cost.** One more connection to an origin after an outage.
- **Test.** `TestPackIsUnservedWhileEveryOriginIsUnreachable`

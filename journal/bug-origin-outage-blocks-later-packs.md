# An outage of the origins during an urgent pack stopped all trading

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** `serve` died, or reached its total, during the first copy of a pack with an earlier deadline. Nobody traded the later pack, although the swarm had all of it.
- **Cause.** A member [deferred a pack](bug-unserved-pack-blocks-others.md) only if an origin stated a fault of its source.
- **Fix.** It also does so while every origin is unreachable, if it has no piece of the pack or is starved, and has gained none for 15 s.
- **Cost.** After an outage, a member with several packs can return to the earliest up to 2 minutes late.
- **Test.** `TestPackIsUnservedWhileEveryOriginIsUnreachable`

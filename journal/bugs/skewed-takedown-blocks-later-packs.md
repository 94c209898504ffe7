# A clock difference around a scheduled takedown blocked every later pack

A model that tested the servers and wrote none of the code found it. A takedown was due by the origin's clock, but not by the member's. The member waited for that file, and fetched nothing of the next pack.

**Cause.** The member was not told that the origin withholds the pieces, so the unfinished pack kept its turn.

**Fix.** `PackStatus` states the time of the latest scheduled takedown that the origin has applied to the pack. A member whose clock is over 15 s before it treats that origin like one with a [damaged source](unserved-pack-blocks-others.md): it asks the next origin, and lets later packs go first while nothing arrives. It deletes nothing by the origin's clock, which may be the wrong one.

**Cost.** One message to each connected member when such a takedown applies. The earlier pack stays incomplete while the clocks disagree.

**Tests.** `TestOriginAnnouncesTheTimeOfATakedownInThePack`, `TestOriginThatIsAheadOfAScheduledTakedownCountsAsDamaged`

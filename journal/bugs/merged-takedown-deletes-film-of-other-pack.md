# A merge made a scheduled takedown delete a film of another pack

A model that tested the operator's tools and wrote none of the code found it. The film had been published in a second pack after the recovery, which took it out of the takedown. A missed removal from a group put it back.

The merge united the digests after any missed restriction. A takedown now has a revision, and only a missed restriction up to that revision counts. `recover` also plans scheduled takedowns again. Test: `TestMissedRestrictionDoesNotRestoreTheDigestsOfATakedown`.

# An owed piece of a queued pack is never fetched, and blocks the pair for the urgent pack

- **Found by** a model that tested the [fix for a moved film](moved-film-blocks-its-pairs.md) and wrote none of it. 0.5.0 has it too.
- **Symptom.** A member crashes with open swaps, its user moves that pack's film away, and a pack with an earlier deadline is published. The pair makes no swap of it in 105 s.
- **Cause.** The fix fetched owed pieces first, but only the current pack trades or asks an origin.
- **Fix.** A pack with such pieces is current while they arrive. After 15 s without one it yields for 2 minutes, so that a lost origin costs the urgent pack at most a ninth of its time. Playback goes first.
- **Test.** `TestQueuedPackGetsTurnsUntilItHasTheLostPieceThatItOwes`

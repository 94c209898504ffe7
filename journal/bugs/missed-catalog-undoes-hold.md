# A missed catalog undid a later hold

A model that tested recovery and wrote none of the code found it. After a recovery the operator held a release, and every server confirmed it. A member then brought a catalog that the recovery had missed, and the film opened at the cancelled time.

**Cause.** Of two conflicting catalogs, a server followed the one with the higher pack version whole, and `recover` started its merge from that one. `Supersedes` also ignored release times, groups and settings, so a recovered catalog could replace a hold that it had never seen.

**Fix.** Each catalog records the sequence at which each replaceable value last changed, and each change that restricted a set. A catalog that lacks such a change does not supersede it. Servers and `recover` share one `Merge`: the last signed value, unless a missed change is stricter.

**Alternatives.** Taking the strictest value of all catalogs needs no new field, but then any old catalog with a hold cancels a release that the operator has scheduled since. Treating every catalog in the interval that a recovery has not seen as a conflict would need another `recover` for each missed invitation.

**Cost.** A catalog grows by about 30 bytes for each changed value. A missed change that was less strict is dropped, and the operator repeats it.

**Tests.** `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, and `TestOperatorHistoriesLoosenNothing`, which mixes backups, restores, kills and concurrent commands in real directories. Both fail on 9608cf5. The histories found one more fault in the fix: a recovery gave a missed setting a new revision, which hid a later change that was still missing.

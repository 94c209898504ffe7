# The histories' operator left a taken-down file in an edition

In the test bed.

- **Found by** edition seeds 30081 and 30090, 2 of 100 new ones.
- **Symptom.** Members never confirmed a takedown. Its small file shared a piece in an edition with the layout of earlier releases.
- **Cause.** Members confirm only once that pack is published without the file, which is a [limit](../../docs/manual/limits.md). The simulated operator did so for full packs, but not for editions.
- **Fix.** It publishes those again too. No check changed.
- **Test.** Seed 30090 of `TestEditionHistories`.

# An edition left a member paused for good

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The disk fitted both packs, or the first and its edition. The member took the edition, got the later pack, and then waited for space.
- **Cause.** The admission omitted the later packs, and nothing gave the space back.
- **Fix.** An edition is admitted by the space that no pack needs, and yields files when a pack that would fit is paused ([derived preferences](../derived-preferences.md)).
- **Test.** `TestEditionLeavesTheSpaceOfALaterPack`, on a simulated disk whose writes fail; `TestEditionYieldsOnlyTheSpaceThatAPackNeeds`
- **Cost.** A late member can lose small films before their originals arrive, unless it has chosen Always.

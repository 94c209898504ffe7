# A recovery took a film out of its scheduled takedown

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** The film was replaced and renamed after the backup. After `recover` and `publish` it was not deleted, and the member confirmed the takedown.
- **Cause.** Without the lost version the film looked like another file, so replanning removed its digest.
- **Fix.** Each pack record names the version before it, which shows a gap. After a gap, a file whose digest the takedown already has stays selected.
- **Test.** `TestScheduledTakedownSurvivesALostVersion`
- **Cost.** One more field in each pack record.

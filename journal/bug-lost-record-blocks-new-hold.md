# A lost pack record blocked a new held pack

- **Found by** rerunning the control of an earlier tester's recovery script.
- **Symptom.** After a recovery that lost the record of an embargoed pack, `publish --embargo '*'` of another pack demanded `--outside-embargo`, which declares a secret film public.
- **Cause.** Every file outside the lost pack's embargo counted as a possible copy of one of its files, whatever protected it.
- **Failed attempt.** Exempting files under a held embargo let a copy of the lost pack's film through, and the release of the new hold opened it early. A model that tested recovery and wrote none of the code found that, and the change was undone.
- **Still open.** Without the record, nothing tells a copy from another film. Publishing the lost pack's unchanged files first restores the record.
- **Test.** `TestKnownIssueLostRecordBlocksAnUnrelatedHeldPack`, `TestFileUnderANewEmbargoIsAnEscapeFromALostRecord`

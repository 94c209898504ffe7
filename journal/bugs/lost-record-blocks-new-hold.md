# A lost pack record blocked a new held pack

- **Found by** rerunning the control of an earlier tester's recovery script.
- **Symptom.** After a recovery that lost the record of an embargoed pack, `publish --embargo '*'` of another pack demanded `--outside-embargo`, which declares a secret film public.
- **Cause.** Every file outside the lost pack's embargo counted as a possible copy of one of its files, whatever protected it.
- **Failed attempt.** Exempting files under a held embargo let a copy of the lost pack's film through, and the release of the new hold opened it early. A model that tested recovery and wrote none of the code found that, and the change was undone.
- **Fix.** The catalog has the concealed digest of everything that an embargo has had, and a merge unites these lists. An encrypted file of another pack is then judged by its contents, as it is with the record. A copy of a lost version's file is now named, where `--outside-embargo .` confirmed it before.
- **Cost.** 9 bytes of the catalog for each, up to 512. An embargo without a list is refused as before: one beyond that limit, of a full catalog, or of a catalog that an earlier release has signed. Publishing the lost pack's unchanged files then restores the record.
- **Still open** for a pack that is scheduled no later than the lost one. Its files cannot be told from [new cuts under a mistyped name](mistyped-pack-gets-earlier-release.md), and that leak is worse than the refusal.
- **Test.** `TestKnownIssueLostRecordBlocksAnUnrelatedScheduledPack`, `TestLostRecordBlocksNoUnrelatedHeldPack`, `TestMergeUnitesTheDigestsOfAnEmbargo`, `TestEmbargoHasAllOfItsDigestsOrNone`, `TestFileUnderANewEmbargoIsAnEscapeFromALostRecord`

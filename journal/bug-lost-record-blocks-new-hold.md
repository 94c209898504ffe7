# A lost pack record blocked a new held pack

- **Found by** rerunning the control of an earlier tester's recovery script.
- **Symptom.** After a recovery that lost the record of an embargoed pack, `publish --embargo '*'` of another pack demanded `--outside-embargo`, which declares a secret film public.
- **Cause.** Every file outside the lost pack's embargo counted as a possible copy of one of its files, whatever protected it.
- **Fix.** A file is exempt if a held embargo's pattern selects it and its own pack's record is not lost. Clear files, scheduled embargoes and new patterns in the lost pack are still refused.
- **Cost.** If the held file is a copy of a film of the lost pack, `publish` cannot say so, and the operator's release of that hold opens the copy.
- **Test.** `TestHeldFileIsNoEscapeFromTheLostRecordOfAnotherPack`

# A confirmation counted for another takedown

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** After a restore, a new takedown got number 1, and members that had its film counted as confirmed.
- **Cause.** A report had a bit for each position in the catalog's list.
- **Fix.** It also has a checksum of the entries to which its bits refer, and likewise for embargoes.
- **Cost.** After a recovery that changes the list, an offline member's confirmations lapse until it reports again.
- **Test.** `TestConfirmationCountsOnlyForItsOwnTakedown`

# A replaced invitation stayed on a takedown's unconfirmed list

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** The only computer continued with a replacement invitation and deleted the film. The dashboard counted 1 of 2 as confirmed, and exported the old number.
- **Cause.** The list had every member number that had ever joined, and no report linked the new number to the files of the old.
- **Fix.** Reports carry a random ID of the state directory. A revoked number leaves the list once another has reported later with the same ID.
  A copy of the directory gets a new ID, so a stolen computer stays listed after its backup is restored on another.
- **Rejected.** Dropping every replaced number, which would confirm for a computer that still has the film.
- **Cost.** The file `directory-id.json`, and 11 bytes in a report.
- **Limits.** A disk image keeps the ID. A number whose last report came from an earlier release has none, and stays listed.
- **Tests.** `TestReplacementConfirmsOnlyForItsOwnStateDirectory`, `TestDirectoryIDSurvivesARestartButNotACopy`

# A restored dashboard omitted a member that had the film

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** The member had joined after the backup and was offline.
- **Cause and fix.** See [the account](joined-member-not-in-takedown-list.md).
- **Test.** `TestUnconfirmedListOmitsNobodyWhoseReportsMayBeLost`

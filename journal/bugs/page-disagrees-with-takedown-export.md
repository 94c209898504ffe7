# The page disagreed with a takedown's export

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Offline holders were a green "complete", replaced invitations counted twice without a word, no film was named, and a scheduled takedown was not shown.
- **Cause.** The status followed only the takedowns that the member had itself reported.
- **Fix.** A complete member is "takedown unconfirmed" until it has confirmed each due takedown of that pack. The line names the files and the revoked invitations, which stay on the list because their disks may have the film.
- **Tests.** `TestPageAgreesWithTheExportOfATakedown`. `TestCancelledTakedownWithdrawsAnOfflineMembersCompletionUntilItIsRepeated` expected "files taken down" for a member that the export listed; it now checks both.
- **Cost.** None.

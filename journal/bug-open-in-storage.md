# The open bugs of a member's storage

## A queued pack without its state

A model that tested takedowns found it. After a loss of both the state and `.pollen`, a queued pack keeps a taken-down film until its turn. It confirms nothing meanwhile.

Nothing then tells which file is the pack's. See [the rejected remedies](bug-queued-pack-ignores-takedown.md). Test: `TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable`.

## An earlier release's import with the timestamps of a download

[The fix](bug-earlier-import-is-deleted.md) misses a file that was written after the member joined, if it was then renamed, got other permissions or is on FAT or exFAT, or was copied with its timestamps on macOS. No fix exists: that release also wrote each download elsewhere and renamed it, and stored the same record for both. Keeping both would leave every withdrawn film of an upgraded member in place, with its takedown unconfirmed. Test: `TestKnownIssueEarlierImportWithTheTimestampsOfADownloadIsRetained`.

## A download without any record

Reading the code showed it. After a loss of both the state and `.pollen`, the disk has what a copy from a USB disk leaves, so the downloads count as the member's own. Once one is withdrawn, a takedown only names it. [Three more histories](bug-takedown-deletes-uncertain-own-copy.md) end in the same way. No fix exists: each leaves the same disk as a history in which the file is the member's, and a release that deleted such files deleted those too. Test: `TestKnownIssueDownloadWithoutAnyRecordOutlastsItsTakedown`.

## A corrected queued pack with pieces

[Its fix](bug-corrected-queued-pack-blocks-confirmation.md) covers only a pack without any. Only the new table shows which earlier files are still published, and a queued pack fetches none. Relying on earlier tables [confirmed too early](bug-queued-pack-confirms-beside-earlier-cut.md). Test: `TestKnownIssueCorrectedPackWithPiecesWithholdsTheConfirmation`.

## A stalled copy over a finished file

[The fix](bug-copy-over-finished-film-duplicates-it.md) takes a short file for an edit once its modification time is 8 s from the clock's. A longer timeout would delay every repair of a shortened file. [Asking for the writer](bug-stalled-copy-becomes-edit.md) works only on some volumes of Linux. Test: `TestKnownIssueStalledCopyOverAFinishedFileBecomesAnEdit`.

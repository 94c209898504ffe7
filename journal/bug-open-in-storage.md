# The open bugs of a member's storage

## A queued pack whose file table nobody supplies

[Its turn for the table](bug-takedown-waits-for-queued-table.md) fails if the origin has already assigned those pieces of an unfinished first copy, and their holders have returned to an earlier pack. The takedown then waits for the pack's own turn. An origin that grants a table's pieces during the first copy has not been tried. Test: `TestKnownIssueTakedownWaitsForAnUnavailableFileTable`.

## An earlier release's import with the timestamps of a download

[The fix](bug-earlier-import-is-deleted.md) misses a file that was written after the member joined, if it was then renamed, got other permissions or is on FAT or exFAT, or was copied with its timestamps on macOS. No fix exists: that release also wrote each download elsewhere and renamed it, and stored the same record for both. Keeping both would leave every withdrawn film of an upgraded member in place, with its takedown unconfirmed. Test: `TestKnownIssueEarlierImportWithTheTimestampsOfADownloadIsRetained`.

## A download without any record

Reading the code showed it. After a loss of both the state and `.pollen`, the disk has what a copy from a USB disk leaves, so the downloads count as the member's own. Once one is withdrawn, a takedown only names it. [Three more histories](bug-takedown-deletes-uncertain-own-copy.md) end in the same way. No fix exists: each leaves the same disk as a history in which the file is the member's, and a release that deleted such files deleted those too. Test: `TestKnownIssueDownloadWithoutAnyRecordOutlastsItsTakedown`.

## A stalled copy over a finished file

[The fix](bug-copy-over-finished-film-duplicates-it.md) takes a short file for an edit once its modification time is 8 s from the clock's. A longer timeout would delay every repair of a shortened file. [Asking for the writer](bug-stalled-copy-becomes-edit.md) works only on some volumes of Linux. Test: `TestKnownIssueStalledCopyOverAFinishedFileBecomesAnEdit`.

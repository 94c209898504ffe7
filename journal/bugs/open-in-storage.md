# The open bugs of a member's storage

The first two were ended by [the written list](../written-list.md), and the third is now a limit, whose tests start with `TestLimit`.

## A queued pack whose file table nobody supplies

[Its turn for the table](takedown-waits-for-queued-table.md) fails if the origin has already assigned those pieces of an unfinished first copy, and their holders have returned to an earlier pack. The takedown then waits for the pack's own turn. An origin that grants a table's pieces during the first copy has not been tried. Test: `TestKnownIssueTakedownWaitsForAnUnavailableFileTable`.

## An earlier release's import with the timestamps of a download

[The fix](earlier-import-is-deleted.md) misses a file that was written after the member joined, if it was then renamed, got other permissions or is on FAT or exFAT, or was copied with its timestamps on macOS. No fix exists: that release also wrote each download elsewhere and renamed it, and stored the same record for both. Keeping both would leave every withdrawn film of an upgraded member in place, with its takedown unconfirmed. Test: `TestKnownIssueEarlierImportWithTheTimestampsOfADownloadIsRetained`.

## A download without any record

Reading the code showed it. After a loss of both the state and `.pollen`, the disk has what a copy from a USB disk leaves, so the downloads count as the member's own. Once one is withdrawn, a takedown only names it. [Three more histories](takedown-deletes-uncertain-own-copy.md) end in the same way. No fix exists: each leaves the same disk as a history in which the file is the member's, and a release that deleted such files deleted those too. Tests: `TestKnownIssueDownloadWithoutAnyRecordOutlastsItsTakedown` and `TestKnownIssueCopiedDownloadOutlastsItsTakedown`.

A model that tested a member's files and wrote none of the code showed the following on the real programs. f3c03718 deleted the film in each.

- **9608cf5 moves a download to another volume before the upgrade.** On tmpfs that leaves the timestamps of a copy. Birth times would identify the move, but it copies the member's own files too: in a run with one own copy and two downloads, all three were born within 12 ms of the marker, each with equal change and modification times. By reading, neither a `cp -r` nor an `mv` to another volume and back leaves anything that the member's own copy would lack. Test, of the first two: `TestKnownIssueEarlierDownloadOutlastsItsTakedown`.
- **The state is lost and the invitation replaced.** The marker names this directory and a lost state, but so does that of a revoked friend's drive that is mounted at the same path. Only the operator knows which invitation replaced which. A signed link to the former number in the replacement invitation would be sound evidence; it changes the invitation's format and has not been tried. A link in the catalog let the takedown delete the file on the real programs, but was part of [an attempt that was not merged](copied-directory-makes-late-member-punctual.md). Test: `TestKnownIssueDownloadOfAReplacedInvitationOutlastsItsTakedown`.

## A stalled copy over a finished file

It is [fixed](stalled-copy-becomes-edit.md).

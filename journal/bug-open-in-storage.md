# The open bugs of a member's storage

## A queued pack without its state

A model that tested takedowns found it. After a loss of both the state and `.pollen`, a queued pack keeps a taken-down film until its turn. It confirms nothing meanwhile.

Nothing then tells which file is the pack's. See [the rejected remedies](bug-queued-pack-ignores-takedown.md). Test: `TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable`.

## An import without a record

Reading the code showed it. A file that an earlier release imported, or whose table has no digests, counts as downloaded: a withdrawal hides it, and the retention ends it. Those releases stored the same record for both kinds, and imports are recorded by digest.

Counting every such file as the member's own was rejected: after an upgrade, no takedown would delete a withdrawn film. Test: `TestKnownIssueFileImportedByAnEarlierReleaseIsRetained`.

## A corrected queued pack with pieces

[Its fix](bug-corrected-queued-pack-blocks-confirmation.md) covers only a pack without any. Only the new table shows which earlier files are still published, and a queued pack fetches none. Test: `TestKnownIssueCorrectedPackWithPiecesWithholdsTheConfirmation`.

## A lost pack before its key arrives

[The search](bug-lost-embargoed-pack-escapes-takedown.md) needs the released key, and the catalog does not say whether a command has released it. Waiting for every key would withhold all confirmations during an embargo. Test: `TestKnownIssueLostPackHidesAReleasedFilmUntilItsKeyArrives`.

## A renamed import on a small disk

A model that tested a member's files and wrote none of the code found it. A correction renames an imported file and adds one that does not fit. The renamed file stays in `.pollen` until there is space, or the new file is skipped or withdrawn.

The cause is inferred from the code. A rename passes through the partial path, and the file gets its new name only once every piece is held, including those that it shares with the new file. The shortage stops the imports and transfers that supply them. No fix was tried. Test: `TestKnownIssueRenamedImportIsHiddenOnASmallDisk`.

# One list of what Pollen wrote

## Problem

Whether a file at a final path was a download or the member's own decided whether a correction hid it and a takedown deleted it. That was inferred from five lists (downloaded, kept, imported, leftovers, earlier output), the marker's time, and modification, change and birth times. About thirty fixed bugs in this journal are cases of that inference, starting with [the lists](bugs/file-provenance.md). [Two stayed open](bugs/open-in-storage.md), and they are the two sides of one guess: an own copy that was deleted, and a download that was kept.

The lists also had two defaults. A file was a download unless a list said otherwise, so a lost or late write deleted the member's file.

## Options

| Option | Result |
|---|---|
| More evidence, such as extended attributes | Not built. Copies and FAT lose them, as they lose birth times |
| A database in the state directory | Not built. The cases arise when the state is lost |
| A list for each pack | Not built. When a directory passes to another pack, both list one path |
| One list, rewritten at each change | Not built. An entry must be durable before its rename, so 6,000 files would rewrite up to 0.9 MB at each commit |
| One append-only list in the output directory, and "own" as the default (chosen) | One more sync for each commit that finishes a file. Every loss of the list errs towards keeping a file |

The marker stays, only to tell the output directory from an empty mount point. `former-outputs.json` names the directories to clear and to search, and decides nothing about a file.

A takedown no longer examines paths. The stores delete listed files, and one search for the member hashes other files of the right size under any name. That found copies which the earlier code missed, such as one in another directory, and it needs no file table.

## What it costs

- Releases before bf0ac614 recorded nothing, so their downloads count as the member's own. A withdrawn film stays visible, a renamed one needs space for a copy, and a takedown waits for one click. The earlier guess deleted some members' own films instead.
- A move copies an imported file and leaves the original.
- A takedown no longer deletes an imported film.
- Without a table, a pack confirms once the listed digests are gone. A cut from a version that the operator has lost is deleted when the table arrives.

## What the histories found

The simulated members save own copies, and the check follows each by its inode's write counter. The first 500 histories had 25 failures.

| Finding | Change |
|---|---|
| I had let a Remove rule delete imported files, as the member's own wish. But a rule outlasts the wish: a small file whose pieces are all shared was accepted again when the member saved it later, and deleted | The command adds the files that it covers to the list. The rule has no power of its own, which also removed a second condition from three deletions |
| A former directory's entries outlasted its files, and a copy saved there was deleted by the next move | A move ends the entries of absent files on both sides |
| A move copied an own file that was about to leave its path, or stood beside the pack's partial file, and the copy became a false edit | It stays behind |
| A drive was unplugged as a move ended, so its marker was recorded as empty. It then passed for another download's, and kept a leftover | A marker that names its own directory is accepted |
| A written file waited for a skipped successor that would never import it | Only selected files are awaited |
| A purge on a full disk deleted spooled pieces of a taken-down file without tracing them, since the record did not have them yet | They are traced |
| A member confirmed beside its own copy in a former directory on an unplugged drive | At first a limit, since that directory equals a deleted one. [Fixed](bugs/absent-drive-confirms-takedown.md) since |
| On a full disk a removal could not end its entry, and the member saved the same bytes at that path 0.3 s later | A limit. Deletion and record are two writes. In the other order, a crash would leave a download that no takedown deletes |

Some failures were the test's: a simulated member that deletes its copy before the store has let go of it loses the pieces in that copy, as with any deletion by hand. It now acts on advice that has stood for 5 s.

## One file stops only itself

A name that the volume refuses counts as absent and then as locked, and a file in a directory that cannot be searched counts as present and locked. A rename across the drives of a pool becomes a copy. It holds the lock on piece I/O, which was simpler than a second path for finishing files and is not measured with large films. Of the cases in `refusal_test.go`, all three kinds failed before. After the first fix seven still did, because a piece that such a file shares was not spooled.

Two other costs went with little code. The importer searches every pack by digest, so [a film that moves to another pack](bugs/moved-film-is-fetched-again.md) is not fetched. A correction hands over a renamed file by its digest, so [a new piece size](bugs/rename-with-a-new-piece-size-refetches.md) costs 1 piece instead of 17 in the test.

## Tests whose contract changed

| Before | Now |
|---|---|
| `TestTakedownDeletesAFileThatWasNeverImported` | `TestTakedownNamesAnUnlistedCopyUntilTheMemberDeletesIt` |
| The tests of timestamps after an upgrade | `TestFileOfAReleaseWithoutAListIsNeverHiddenWhateverItsTimestamps`, `TestCorrectionAfterAnUpgradeHidesOnlyRecordedDownloads` |
| `TestImportedFileWithoutAnEqualPieceIsRenamed` | `TestImportedFileStaysAndSuppliesItsRenamedSuccessor` |
| `TestKeptFileYieldsItsPathToAnotherPack` | `TestWithdrawnImportIsNamedIfAnotherPackNeedsItsPath` |
| `TestTakedownAwaitsOnlyTheFileTable` | `TestTakedownAwaitsTheFileTableOnlyForUnidentifiedPieces` |

## Review of the changed checks

By a model that wrote none of them. The replaced store tests follow contracts that changed on purpose, except that a [withdrawn file without a digest](bugs/search-for-copies.md) now escapes its takedown.

| Allowance in the histories | Verdict |
|---|---|
| A purge without a file table | It describes an intended deletion, but any takedown of the run excused it, even a later one. Now only an earlier one does |
| Imported pieces | Importing is intended, but the contents of any other pack were excused, even of one that the member never had. Now it must have opened that version |
| Own files on an unplugged drive | It was added for a failing run. It is right for copies that Pollen has never seen, and hid [a bug](bugs/search-for-copies.md) for the others |
| 5 s before a member saves files | It avoids a failing case instead of checking it. The limit that it cites had no test, and now has `TestLimitIdenticalReplacementCountsAsTheDownload`. The instant between Pollen's own deletion and its record stays untested |

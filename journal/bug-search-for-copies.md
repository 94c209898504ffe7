# The search for taken-down copies guessed, and once never ended

**Found by** a model that wrote none of [the written list](written-list.md), with real processes: a server, and a member without root on tmpfs.

| Case | Before | Now |
|---|---|---|
| The member has edited a taken-down download without changing its size | The search waited for a deletion that the store rightly refuses. No takedown was ever confirmed, and the list of copies went stale | The search hashes the file. Only the written digest awaits deletion |
| A copy is in a directory of mode 000 or 400, or in a former output directory of mode 000 | The directory was skipped, and the takedown confirmed | The status names it in `unsearched_directories`, and nothing is confirmed |
| A backup of the output directory inside it has a retained film | Every directory named `.pollen` was skipped, and the takedown confirmed | Only that of the searched directory is |

Skipping was meant for a drive's own directories, such as `lost+found`. Those are still skipped if unreadable, by the names that no pack may have. An unreadable directory is not listed among the copies, because a member might follow that advice and delete it.

For the edit, the store could instead end the file's entry. But it learns of an edit on several paths, and the search would hang on any that was missed. Hashing costs a read of files that are about to be deleted. On Windows that open handle can delay a deletion by one scan, which is not measured.

Tests: `TestTakedownIsConfirmedBesideAnEditOfTheSameSize`, `TestUnreadableDirectoryWithholdsTheConfirmation`, `TestTakedownNamesACopyInANestedHiddenDirectory`.

No file of the member's own was deleted or hidden in those runs. They included a correction after an upgrade from each of the four releases, links, nested output directories, and 180 kills while the member changed between three directories on two volumes.

## Open: a withdrawn file without a digest

b943de2 and e5322c3 published no digests and recorded no downloads. If the first correction withdraws a film, it therefore stays visible. A takedown of its path is accepted, names no contents, and is confirmed beside the film. It used to be deleted as a [retained file](bug-takedown-skips-film-withdrawn-before-upgrade.md), which it no longer becomes.

| Option, none built | Problem |
|---|---|
| The member names whatever its table without digests has and the newest lacks | Any takedown would name unrelated films, and the table is deleted within 7 days |
| The takedown carries the file's size | `delete-copies` would delete an unrelated file of that size |
| It carries the size and a hash of the path | The likely fix, but a change of the catalog's format |

Test: `TestKnownIssueTakedownIsConfirmedBesideAWithdrawnFileWithoutADigest`.

## Open: a known copy on an unplugged drive

This was listed as a limit, since an absent drive equals a deleted directory. But that shows only that the answer is unknown. A move knows which of the member's files it has copied and left, and a search which it has named. It could record their digests as it does a leftover's, and withhold the confirmation. A member who has deleted the directory then needs a way to declare that, which does not exist yet. A copy that Pollen has never seen remains a limit.

Test: `TestKnownIssueTakedownIsConfirmedWhileAKnownCopyIsUnplugged`.

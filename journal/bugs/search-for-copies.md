# The search for taken-down copies guessed, and once never ended

**Found by** a model that wrote none of [the written list](../written-list.md), with real processes: a server, and a member without root on tmpfs.

| Case | Before | Now |
|---|---|---|
| The member has edited a taken-down download without changing its size | The search waited for a deletion that the store rightly refuses. No takedown was ever confirmed, and the list of copies went stale | The search hashes the file. Only the written digest awaits deletion |
| A copy is in a directory of mode 000 or 400, or in a former output directory of mode 000 | The directory was skipped, and the takedown confirmed | The status names it in `unsearched_directories`, and nothing is confirmed |
| A backup of the output directory inside it has a retained film | Every directory named `.pollen` was skipped, and the takedown confirmed | Only that of the searched directory is |

Skipping was meant for a drive's own directories, such as `lost+found`. Those are still skipped if unreadable, by the names that no pack may have. An unreadable directory is not listed among the copies, because a member might follow that advice and delete it.

For the edit, the store could instead end the file's entry. But it learns of an edit on several paths, and the search would hang on any that was missed. Hashing costs a read of files that are about to be deleted. On Windows that open handle can delay a deletion by one scan, which is not measured.

Tests: `TestTakedownIsConfirmedBesideAnEditOfTheSameSize`, `TestUnreadableDirectoryWithholdsTheConfirmation`, `TestTakedownNamesACopyInANestedHiddenDirectory`.

No file of the member's own was deleted or hidden in those runs. They included a correction after an upgrade from each of the four releases, links, nested output directories, and 180 kills while the member changed between three directories on two volumes.

## A withdrawn file without a digest

b943de2 and e5322c3 published no digests and recorded no downloads. If the first correction withdrew a film, it therefore stayed visible, and a takedown of its path named no contents and was confirmed beside it.

| Option | Result |
|---|---|
| The member names whatever its table without digests has and the newest lacks | Any takedown would name unrelated films, and the table is deleted within 7 days |
| The takedown carries the file's size | `delete-copies` would delete an unrelated file of that size |
| **It carries the size and a hash of the size and the path** | Chosen. It was expected to change the catalog's format, but every digest of contents has its lowest bit set, so the hash fits among them |

The file is named, and only the member deletes it. A copy that the member has renamed is still not found. Such a file that a later version has with a digest counts twice towards the limit of 2,000.

`TestWithdrawnFileWithoutADigestIsNamedByItsPathAndSize` and `TestTakedownNamesAWithdrawnFileWithoutADigestByItsPathAndSize` replace `TestKnownIssueTakedownIsConfirmedBesideAWithdrawnFileWithoutADigest`.

## A known copy on an unplugged drive

This was listed as a limit, since an absent drive equals a deleted directory. But that shows only that the answer is unknown. A move and a search now record the digests of the member's files that they see in a former directory. The question is what ends such a record.

| Option | Result |
|---|---|
| The directory can be listed, and lacks the file | True of an empty mount point, and of another drive with the same letter |
| Its device or inode number is unchanged | Neither is stable on exFAT or across a reboot |
| 7 days, as for a leftover | A guess, which confirms beside the film on the eighth. It is removed for leftovers too |
| **A sentinel file is there before and after a search that finds no copy, or the member declares the directory deleted** | Chosen |

The cost is one empty file in a directory that has the member's files anyway, and a click for a member who has deleted such a directory. **Delete these files** is no such declaration, since its user may only have unplugged the drive.

`TestKnownCopyWithholdsTheConfirmationWhileItIsUnplugged` replaces `TestKnownIssueTakedownIsConfirmedWhileAKnownCopyIsUnplugged`.

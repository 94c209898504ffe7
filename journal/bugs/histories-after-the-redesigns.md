# Histories that failed after the redesigns

3,974 new simulated histories, from seed 9700001 and in equal numbers of twelve kinds, ran on 99f29543. Six failed.
Five of them are explained here. In Encoder 9702152 [the check was wrong](../live-unknown-counts.md#replaced-checks).

## Method

The logs did not explain any of them. A listing of the member's disk at each start did, printed as differences beside the versions' tables and the trace.
Walking the simulated disk draws from the seeded runtime's generator, so the listing saved and restored that state, and the runs stayed the same.
The one lead from reading the plans ("skip ." after a move) was wrong.

## Causes

Each history passes on its own commit with only these fixes. Each test failed before its fix.

| History | Cause | Fix | Test |
|---|---|---|---|
| Embargo 9700896, 9703296: a file never arrives | A correction renamed an embargoed file onto the path of a skipped one. With the key, that is a rename, and the file keeps its preference. Without it, the old rule stayed, and covered the file once its path was revealed | The rule of the hidden file records the rename, which shows in its placeholder | `TestEmbargoedFileTakesTheSkipOfItsPathOnlyAsAReplacement` |
| OwnChoice 9701860: a skipped file is requested | A correction marks a finished, skipped file as delivered. The mark outlasted a takedown, so the cancellation fetched the file. Without a correction it did not | The mark does not apply to a file that has been removed | `TestSkippedFileIsNotFetchedAfterItsTakedownIsCancelled` |
| OwnChoice 9702796: 9 pieces lost | The status went on asking the member to move a file away while the move put the pack's file at that path. The member obeyed | A move that has begun withdraws the request | `TestConflictIsNoLongerReportedOnceTheMoveHasBegun` |
| OwnChoice 9700036: 25 pieces lost | The status named an imported copy for deletion at once, while the store waited up to a minute for an answer before it copied the shared and owed pieces out of it | The copy is named once no pack reads from it | `TestImportedCopyIsNamedOnlyOnceItHoldsNoPiece` |
| OwnStorage 10000287: 9 pieces held, and then withdrawn | A player's lock kept a renamed file from moving. The record had its pieces, and the load took an own file of equal size at the new path for it | The migration releases those pieces | `TestOwnFileDoesNotStandInForALockedFileThatIsRenamedToItsPath` |
| OwnStorage 10002795: a takedown is never confirmed | A directory with a known copy became the output again, and was then moved by hand. It counted as an absent drive with that copy | A move by hand takes the known copies along | `TestKnownCopyThatIsMovedByHandWithTheOutputNeedsNoDeclaration` |
| Live 11000179: one piece lost | A crash fell between the creation of a directory and the sync of its name. Later processes found the directory and synced nothing, so a power loss took it with the file that had been renamed into it. The first guess was the spool, since the volume had no sparse files | A load syncs the names of the directories that await files | `TestFinishedFileOutlastsAPowerLossInADirectoryOfAKilledProcess` |
| OwnStorage 10200579: a false confirmation | The drive was unplugged at the end of a move, so the move listed no sizes | A move records its sources before it moves the first file | `TestDriveThatIsUnpluggedDuringAMoveHidesNoOwnCopy` |
| OwnStorage 10200351: an own copy is deleted | The same unplugging left the entries of moved files in the former directory's list, and an exit ended only those of the output directory | It ends those of each directory of a move | `TestCopyAtThePathOfAVanishedLeftoverIsTheMembersOwn` |
| Embargo 10202738: a file never arrives | The same as 9700896, for a file that was withdrawn in between. Its stored preference has the concealed digest, which no longer matched after the key | A returning file is matched by both digests | The case "withdrawn and renamed" of the first test |

Embargo 10001137 was a fault of the plan: two embargoes drew the same file of one byte, which `publish` rightly refuses.
Live 10202028 ended too early. The history waits until every viewer shows the killed stream as interrupted and off air. One that had yet to reach the restarted origin did so after 2 s,
because a step of the feed's clock made its announcement look expired, and was stopped before it could count the last two segments. The wait now also requires the message of a lost broadcast, within the same timeout.

Options for the embargoed rename were to compare the superseded tables when the key arrives, which fails once they expire after 7 days, and to rewrite the rules then,
which needs an order between two files. The stored mark is resolved whenever the rules are read, so it needs neither.

Options for the imported copy:

| Option | Why not |
|---|---|
| Spool its shared pieces at once | The spool drains into any file at a final path, and an answer can name any piece |
| Release it without waiting for answers | That writes off swaps that a minute would settle |
| `delete-copies` hands the file to the store | The command would have to know whether a peer runs, and a deletion by hand would still lose pieces |

## Three exemptions of the checks are gone

| Exemption | What it hid | Now |
|---|---|---|
| A member followed advice only after it had stood for 5 s | 9700036, whenever the store needed less than that | It follows every status at once |
| A member waited 5 s before it stopped its peer and saved files | An entry of the written list whose file was gone | An orderly exit ends such entries: `TestCopyThatIsSavedRightAfterItsPathWasVacatedIsTheMembersOwn`. Its other two cases, a removal and a withdrawal, already passed |
| Own files on an unplugged drive did not count against a confirmation | A [known copy](search-for-copies.md), and a copy that nothing had read | A move records the sizes of the files that it leaves: `TestUnsearchedFileOfATakenDownSizeWithholdsTheConfirmationWhileItIsUnplugged` |

The unread copy was listed as a limit, but the move can list the directory while it is present. Hashing what stays could take hours in a member's film collection.
Withholding every confirmation while any former directory is absent would ask most members who have moved for a declaration. A size costs one `lstat`, and an unrelated film rarely has it.

## New seeds

20,729 new histories, from seeds 10000001 and 10200001, ran on 28 successive commits while the product changed, and 16 failed.
6,759 of them ran on 573c5f82 or later, which has every fix of this page, and 1 of those failed. No single commit ran more than 1,596.

| Failures | Outcome |
|---|---|
| OwnStorage 10000287, 10002795, 10005987, 10200351, 10200579; Embargo 10202738 | Faults of the product, above |
| Embargo 10001137, Live 10202028 | Faults of the plan and of the history's end, above |
| Encoder 10001012, 10003580; Live 10002163 | [Live counts](../live-unknown-counts.md). The first was fixed, and the second was the check's fault. The third ran before those fixes and passes on 14e4f625, but was not diagnosed by itself |
| Stranded 10007490, 10007689, 10008756, 10202006 | Matched rescue ended at the deadline, so late members shared a twentieth of the budget. Fixed; all four pass on e8d88784 |
| Live 10204797 | Not fixed. Eight of ten viewers were wiped, and one kept only the other two as partners, which supplied most of the rest too. That is [the limit](viewers-share-too-few-partners.md) for too few partners, in a form that the check does not excuse |

Live 11000179 came from another batch. For the first 8,500 the seed modulo 12 chose the kind, so each kind saw one parity, and no embargo ran on a choice plan. A hash chose it afterwards.

| Kind | Run | Failed | Run from 573c5f82 | Failed |
|---|---|---|---|---|
| Choice | 1,495 | 0 | 423 | 0 |
| Embargo | 1,485 | 2 | 417 | 0 |
| Encoder | 1,516 | 2 | 429 | 0 |
| FalseNeed | 1,486 | 0 | 423 | 0 |
| Live | 1,469 | 3 | 428 | 1 |
| NAT | 1,514 | 0 | 416 | 0 |
| OwnChoice | 1,502 | 0 | 426 | 0 |
| OwnStorage | 1,525 | 5 | 425 | 0 |
| Pack | 1,496 | 0 | 424 | 0 |
| Path | 764 | 0 | 424 | 0 |
| Remux | 768 | 0 | 425 | 0 |
| Server | 1,502 | 0 | 415 | 0 |
| Storage | 1,478 | 0 | 425 | 0 |
| Stranded | 784 | 4 | 420 | 0 |
| Uneven | 1,521 | 0 | 415 | 0 |
| Urgent | 424 | 0 | 424 | 0 |

By commit, with the failures in parentheses: 85763c8f 1,596 (3), b1a49897 361, 3bb6592c 497 (1), 1efceda7 378 (1), 2b2cb55d 393, 8a9d5426 487 (1), c1b57fbe 462, 1372c2e9 652 (1), d07589a5 579, eb91a278 642 (1), 15c97d95 915, f1efc4ce 763 (1), efe0248b 854, fa71bf16 888 (1), ce1fa113 957 (3), 8557158d 774 (1), 27f305c2 984, c4b6cf7c 849 (1), 95911c47 939, 6c48b2e9 943, e8d88784 702, 35f54305 784, edbbbd12 623, f3b074d5 722, 73a38ad4 818, 992ad9e2 794, b2b1fc30 911 (1), 14e4f625 462.

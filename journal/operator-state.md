# The operator's state as entries of one log

## Problem

Only the catalog was replicated. The roster, names, replacements, former addresses, server names, takedown paths, pack records and embargo keys were
ten side files, written one by one before the catalog. That had three costs.

- **A restore had to guess.** The last 500 replacements were sealed into the catalog, two more tables remembered what a recovery had inferred, and
  `Merge` reconciled two catalogs field by field from sequence numbers that came from clocks. The 501st replacement escaped a revocation by address.
- **A crash left half a command.** `adoptMembers` and the staging of files existed only to finish or undo one.
- **Writers excluded each other.** The lock was held through 2 s of waiting for a silent server, and through the hashing of a pack. Of 30 simultaneous sales, 18 failed.

## What an entry holds

| Option | Result |
|---|---|
| A typed operation for each command, from which the catalog is computed | Not built. A server cannot sign, so the entry needs the signed catalog anyway. Each field would exist three times: operation, diff and catalog |
| The whole state in each entry | A million labels take 55 MB |
| **The signed catalog if it changed, upserts of labels, links and named records, and the operator's intent where the catalog does not show it** | Chosen. A new catalog field needs no code here |

The intent is an *exclusion*: "this address, not only this number, leaves this group". It is the one fact that no diff gives, because removing a member that a group
lacks changes nothing, and because the other branch may have issued further numbers for the address.

An entry without a catalog changes the membership by a diff. That is what a delegated key writes, so a sale sends nothing to members. An entry that exceeds the key's
rights has no effect, rather than being an error: one bad entry would otherwise make the log unreadable for everybody. The commands still sign a catalog for each invitation, because
servers take the member count from it.

A first version kept the catalog of each deadline in the state, for the verdict. It was removed: the signer's clock would have decided the audience.

## Forks: replay entries, or join states?

The plan was to replay the losing branch's entries. But a copy has only the newest snapshot and what follows it, and an erasure makes earlier personal parts unreadable. So each
value carries the ID of the entry that last set it, and the log says exactly whether the other branch has that entry. "Changed since the fork" needs no clock and no common ancestor.

The seeded histories (80 steps: commands, backups, restores, disk images, reboots, lost servers, old copies, concurrent commands; ground truth tracked beside the log) passed
their first 32 seeds, and then found three faults in 120:

| Fault | Cause | Fix |
|---|---|---|
| An invitation escaped the revocation of its address | A readmission overwrote that exclusion with the weaker one of a replacement | The scope is part of the key |
| A removal from a group missed a replacement | The address had been erased, so it selected nobody | Follow the links between members too |
| A third branch brought a removed member back | The exclusion skipped every member that its branch knew, also those that it had itself removed in an earlier merge | Skip only those that the branch has in the set |

800 more seeds found a fourth, three times. Two branches had given one version number to different packs, and the join dropped the loser's pack with its audience. That version now gets a new number, and 1,000 seeds pass.

One more came from reasoning, and the histories confirm it: if the winner's budget is already the lower one, the value must still get a new revision. Otherwise a third branch that knew only the
winner's value undoes the loser's restriction.

Each of these removals makes histories fail (of 32):

| Removed | Failing |
|---|---|
| A new range without a marker | 10 |
| The winner's exclusions; the loser's | 3; 16 |
| Following a changed address | 6 |
| The later release; the lower limit; the narrower audience | 7; 19; 15 |
| Renewing a revision | 1 |

**A catalog that only a member kept** has no revisions. Comparing it with the catalog of the last recovery would be a guess about where it forked. So all its values count as changed, and the
stricter one holds. That can hold a release again which the operator has rescheduled; `recover` says so. Its servers are the exception: dropping them would send members to addresses that are gone, so `recover` stops.

**A mailed CSV** stays as a source, against the first plan. With one server and one backup it is the only other record, and its invitations are signed.

## Disk images

Nothing on a disk shows that the disk was rolled back, and a server in the same image agrees with it.

| Option | Result |
|---|---|
| Refuse to sign until a server answers | The quick start invites before any server runs, and a server from the same image proves nothing |
| A random range for every invitation | 11 bytes of catalog each, and member numbers that are never consecutive |
| Ranges at multiples of 2²¹, so that a number names its range | Two blind branches collide once in 950 forks. Random starts collide with (n₁ + n₂) / 2×10⁹ |
| **A marker in memory, named after the last entry that issued a number. Whoever deletes it may continue** | Chosen. A reboot costs one range; 734-748 fit (5 runs) |

A second marker does the same for the epoch. It was not planned: an image signed a catalog at the same (epoch, index) as the lost one, and a member that had the lost one never took it.

## Settings

With several writers, "every command applies `pollen.toml`" would let a stale file undo another machine's budget. The log has the text, and each directory remembers the text that it last shared with the log,
as a version control system does. Equality with any earlier signed text was rejected as the test for "unedited": returning to an earlier budget is an edit.

A fork rewrites only the lines of the three limits. Writing the parsed settings back would lose the comments, and writing bytes would freeze a limit that is stated in copies.

## Concurrency and speed

A command holds the directory's lock only from reading the newest entry to appending its own, and waits for it without a timeout. Writers of a bucket repeat after a random delay. `publish` hashes without the lock, and
is repeated only if more than members have changed. 30 simultaneous invitations all succeed, with and without a shared lock.

`BenchmarkLookupInALongLog` opens a snapshot of a million named members with 255 later entries, and looks one address up (real, one process, on a machine that was busy with other work):

| | Time |
|---|---|
| A map of columns for each member, on 4 contended cores | 3.4 s |
| Columns as one byte string, on any of 32 contended cores | 1.5 s, of which half builds the index of addresses |
| The same on 4 nearly idle cores, three runs | 0.84-1.08 s |

The runs differ in load too, so they do not isolate the change.

Inviting from a list, real, one run each on the busy machine:

| Rows | Side files | Log |
|---|---|---|
| 120,000 | 2.5 s, 97 MB | 2.6 s, 174 MB |
| 2,000,000 | 51 s, 0.68 GB | 64 s, 1.77 GB; 46 s, 1.29 GB once the new labels were kept in a slice instead of two maps |
| Then `revoke` of one address, at each size | 0.54 s; 6.6 s | 0.18 s; 2.7 s |

**Pack records** were first stored whole. The festival's table has 6 MB of piece hashes, so the 90th version would have filled the snapshot, after which no command could have signed. Pruning old versions would
break takedowns, and a delta against a base would need that base to survive a fork. Chunks that are cut by content and named by hash need neither: 20 versions take 6.9 MB instead of 126.

## What was kept on purpose

- The file `catalog`, now a copy. A broadcaster at a venue needs only that, and the log would give it the embargo keys.
- `private/names.key`. The service hides the operator key from `serve`, whose dashboard would otherwise have lost its names.

## Replaced tests

| Former test | Now | Why |
|---|---|---|
| `TestOperatorHistoriesLoosenNothing`, also under wrong clocks | `TestOperatorHistoriesLoseNothing`, also under wrong clocks | Servers follow the highest branch instead of an unsigned merge, so the check moves to every signed entry. It adds addresses, erasures and disk images, and excuses no reused number |
| The check "before the second recovery" of each conflict test | The same check after a recovery from the catalog alone, and from the log | The same |
| Tests of the settings that `recover` printed, and of sealed exclude patterns | `recover_settings_test.go` | The log has `pollen.toml` |
| Crashes between the roster, the checkpoint and the catalog | `TestEveryCommandCanBeKilledAtAnyWriteAndRepeated`, which now compares members by label | A command is one entry. A kill can cost a marker, and so start a range |
| `TestConcurrentCommandsNeverReuseAMemberNumber` | `TestConcurrentCommandsAllSucceed` | No command fails on the lock |
| `TestOriginalRefusesToSignAfterItsCopyHas` | `TestOriginalFollowsItsCopyUntilBothHaveSigned` | A directory that is only behind catches up |
| Tests that deleted `packs/N.pack` | The same tests, with a recovery from a catalog alone | That is now the only way to lack a record |
| The reproductions `correction_under_missed_embargo`, `missed_catalog_undoes_hold` and `recover_undoes_hold` | `TestMissedEmbargoOfTheSameFilmIsHeld`, `TestMissedCatalogKeepsALaterHoldWhateverTheClock`, `TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld` | They publish without the declaration that new contents now need. With it, they pass |

A review compared the histories' checks with the former ones, and found them stricter. One replacement is weaker, on purpose: if only a member's catalog survives, addresses come from the mailed CSV.
`TestKnownIssueAddressMissesAnInvitationThatNoCopyOfTheLogHas` shows that [known issue](limits-audit.md).

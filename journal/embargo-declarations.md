# New contents need a declaration while an embargo is pending

## The problem

A correction could publish a new cut of a held film in the clear. `publish` looked for such "escapes" with 13 cases over file extensions, similar pack names, shared source directories,
sizes within a factor of four and the byte length of a lost file table. Whatever matched none was public. Each test of those cases found another input, in both directions:
four known issues opened a film, and three refused a correct command.

They cannot converge. "Withdraw Moth, add Closing" is the same input whether Closing is Moth's new cut or another film, and only the operator knows which.

## Options

| Option | Result |
|---|---|
| More cases | Tried for a whole release: 476 lines in four files, and seven known issues left |
| Compare contents with the held film | A new encoding shares no bytes with the former |
| Encrypt every new file under the newest embargo | Needs no flag, but opens a film with the wrong key and hides a programme that should be public |
| **Refuse contents that are new to the pack unless the command declares them** | Chosen. It needs one fact, the digest, and costs one flag in each correction |

## Decisions within it

- **An existing embargo is named by number, not by its pattern.** Two packs under `*` have the same pattern, so a repeated `--embargo "*"` with a wrong `--pack` put a cut under the earlier release. A number belongs to one pack, so that mistake is refused.
- **New means new to the pack.** Contents that only a jury's pack has in the clear must not reach everybody unasked.
- **`--outside-embargo` opens nothing that it did not open before.** Scripts pass it for files that a stored pattern then encrypted, and pass `.` for a lost record. Making it mean "clear, whatever the records say" would have opened those films. So patterns and former paths still encrypt, and the whole pack is `*`, which no file can be called.
- **The first embargo's command needs no declaration for its other files.** No secret was published before it, and its patterns say what is hidden.
- **A recovery turns the rule on for good.** No event shows that a missed catalog will never arrive.
- **Contents never move between embargoes of a pack.** Members hold the ciphertext of the first key, so a move hid nothing, and a member's removal could not follow the contents to another concealed digest. Another pack may take a copy by name, because a logo would otherwise be tied to a cancelled premiere forever.
- The precedence of stored patterns is no longer recorded: a pattern now only encrypts a file that was declared public.
- An embargo of a film that is already public was refused by its extension. It is now refused if that is the embargo's largest file, and a name overrides it.

## Tests

`TestDeclarationHistories` draws 40 steps from: add, rename, re-cut, withdraw and restore a file, release, back up, restore with or without the newest catalog, and its late arrival. It tries each correction with a wrong `--pack`,
then without flags, and then declared. It searches the pieces for each premiere's bytes and checks its key. 250 histories passed; CI runs 8, of which all fail without the refusal, and 5 without the rule for recoveries.

Its first failures were the model's: it passed `--outside-embargo` for a premiere while dropping that film's `--embargo`, which declares it public.
One of 400 then found a refusal that no flag lifts: public contents at a path that an embargo hides. It stays, and asks for another path.

Two of the 18 simulated histories with embargoes then revealed a title. The first guess, a relaxation of that refusal, was wrong. Their corrections exchange contents between paths: contents that now kept
the first embargo stood at a path of the second, and took its name with them at the first release. Such a file now needs its path.

The tests of the 13 cases asserted which files were suspected. Their scenarios are now in `embargo_declarations_test.go`, where every new file is refused:

| Former tests | Replacement |
|---|---|
| `embargo_withdrawal_test.go`, with its three expected failures | `TestNewCutNeedsADeclarationAfterAnyHistory`, `TestOneFlagDeclaresADirectoryOrAllFiles` |
| `TestMistypedPack*`, `TestKnownIssueSharedSourceDirectoryHidesAWrongExistingPack` and the other tests of similar packs | `TestWrongPackOpensNoNewCut` |
| `TestKnownIssueSharedSourceDirectoryBlocksANewScheduledPack`, `TestKnownIssueLostRecordBlocksAnUnrelatedScheduledPack` | `TestNewEmbargoDeclaresItsFiles` |
| The tests of lost records and corrections | `TestLostRecordOpensNoFilm` |
| `TestKnownIssuePublishBeforeAMissedEmbargoArrivesIsClear` | `TestPublishBeforeAMissedEmbargoArrivesNeedsADeclaration` |
| `TestContentsMoveToAnotherEmbargoOnlyIfAServerAnswers`, `TestContentsOfAnOverdueEmbargoDoNotMoveToAnother`, `TestKnownIssueReleaseDuringAMoveBetweenEmbargoesUndoesARemoval` | `TestContentsNeverMoveBetweenEmbargoes`, `TestReleaseDuringARenameKeepsARemoval` |

Four reproductions on the real programs published without a declaration, under an embargo or after a recovery, and are now refused. Each passed again with `--outside-embargo` added:

| Script | Test of its scenario |
|---|---|
| `correction_under_missed_embargo.py` | `TestMissedEmbargoOfTheSameFilmIsHeld` |
| `recover_undoes_hold.py`, `missed_catalog_undoes_hold.py` | `TestMissedCatalogKeepsALaterHoldWhateverTheClock` |
| `recovered_takedown_misses_correction.py` | `TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown` |

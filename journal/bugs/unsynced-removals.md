# A restart lost a piece, and a new file inherited Remove

**Found by** the simulated histories Pack 8400893, Embargo 8400893 and Embargo 8400076.

## The lost piece

A member returned to a pack's group. `Open` synced the pack's directory and only then deleted the `inactive` marker, so a
power loss restored the marker. The next start took the pack for an inactive one without a file table, and a takedown
emptied its spool, including a piece that had arrived after the return. The marker is now deleted durably.

To find the rest of that kind, a test lists every file, loses power and lists them again, after each of eight operations.
It failed for five: the `trimming` marker (removal and takedown), the partial file of an import, a reclaimed retained file, and the marker
of a former output directory. Those and the decryption log are now synced. None of the five was shown to lose data.

Three more pieces of that history were deleted on purpose, but not traced. A member that has left a group without the
pack's file table never gets that table, so it cannot tell which spooled pieces are taken down.

| Option | Result |
|---|---|
| Keep the spool | The member can never confirm the takedown, and may hold a part of the film |
| Delete it, untraced (as before) | The audit reports a piece lost in a restart |
| Delete and trace it (chosen) | The history's check of removals must know the case. It derives it from the trace and the group's true history: a missing table piece, a takedown, and no opening since the member left |

## The inherited rule

A correction renamed a removed file, and gave its path to a new one. The rule was copied to the new path, but stayed at the
former one because the new table still had that path. The same happened if a directory took the path. All rules of
renamed entries now leave their paths first, and are then set at the new ones.

Tests: `TestPiecesThatFollowAReturnToTheGroupOutlastAPowerLoss`, `TestPowerLossRestoresNoRemovedOrRenamedFile`, `TestPreferencesFollowContents`.

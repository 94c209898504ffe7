# Acting on a file that was checked earlier

**Problem.** Eleven sites hashed or copied a visible file and later deleted, hid or replaced it. In between, a correction could hash the whole pack. A test that edits the film before each disk call lost the edit in all 24 combinations of event and volume.

| Option | Result |
|---|---|
| Move each file right after its hash | Leaves the time of that hash, which is minutes for a film, and the check of a file can read its neighbours |
| Compare the metadata just before acting | Chosen. `fileio.CheckedFile` holds the metadata from before the hash, and its methods are the only way to act |
| Also compare after a rename, and undo it | Chosen. It closes the window of one system call for corrections, removals and takedowns of an open pack. If the undoing changes the time again, the volume sets it at each rename, and the file leaves |
| Rename to a hidden name before each deletion | Rejected: a crash then leaves a hidden file that is either an edit or taken down, and needs its own recovery. The window before an unlink stays one system call |
| Wait while a lease shows a writer | Rejected: only Linux has it, and a player that opens a film for writing would block its takedown |

A mismatch needed no new state. `ErrChanged` counts as a lock, so the file becomes an occupant or is blocked, and the next scan hashes it again.

The handover set the executable bit before it moved a file. That changes the change time, and would have looked like an edit, so it now follows the move. Moving one of two hard links still changes the other's time; that file is then copied instead of renamed.

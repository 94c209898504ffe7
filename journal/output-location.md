# Progress that follows the member

## Problem

A new location or invitation restarted the download at 0%, and so did a start while the directory was renamed. The store could not tell deleted files, which it should restore, from an absent directory, and it cleared its record for both.

## Recognizing the output directory

| Test | Fault |
|---|---|
| Its parent exists | A renamed directory is created again |
| It exists, or is not empty | A mount point passes, or another drive on it |
| Its device and inode numbers | They change with a remount, and with a copy |
| Some file of the pack is there | A member who deletes every file is asked, and each check reads the table |
| **A marker in `.pollen`**, with the previous test as the fallback | Chosen. The fallback also adopts the directories of format 1 |

"Download again" only writes the marker, so a paused store resumes without a second code path. At first only "does not exist" counted as absent; a dead share returns other errors, and left the member with no choice to make.

With the state inside the output directory, both vanish together, and `pollen join` with an invitation cannot tell that from a first start. It logs that it starts a new download. A list of directories in the user's profile would tell, but a service often has no profile, and every deliberate fresh start would then need a flag.

## Moving

Copying everything before switching is simplest to reason about, but needs the space twice even on one volume. Files therefore move one at a time, and `STATE/move` lists every directory that may hold some. A list, not one source, lets the member go back or choose a third directory after an interruption.

- An identical file in the target makes the source a duplicate, which is deleted. If both paths name one directory, that would delete the only copy, so a probe file detects aliases first.
- Dropping every claim on a file name after a move looked safe, since hashing restores them. But a correction that arrived first took the files for the member's own. Claims now follow the files that Pollen moves, and those that the member moved with their modification times.
- Skipping zeros in units of 256 KiB turned 513 MB of partial files into 720 MB, more than the check of free space had allowed for. In units of 4 KiB, 660 MB stayed 660 MB. Both were real moves to a tmpfs, killed three times, and kept every held byte.

## Another invitation

Moving the pack's state to a new state directory would serve only the page. Instead the identity and the ledger are exchanged inside the state directory, which serves `pollen join` too. The previous ones are kept, because deleting a ledger after a mistaken paste would lose that member's history.

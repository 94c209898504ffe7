# The states of a file, and what a preference follows

## Problem

Running the product as a member would lost files in four ways. A rename of two files of equal size deleted the kept one. Skip followed by a rename, or by an undone withdrawal, hid finished films. A renamed directory forgot its removal. On a full or small disk, none of the documented remedies worked.

A file had a stage, a preference and five booleans, and preferences followed `MatchFiles`, whose last resort is the size.

## One table

The reachable combinations are twelve states. Two booleans were not states at all: one caches a directory sync, and one can be derived. Tests walk the table and check its invariants, such as that no skip or lost piece takes a final path.

## Recognizing contents

| Option | Verdict |
|---|---|
| Equal piece hashes | Only runs of 8 pieces are aligned, and the publisher aligned by the same wrong match. Kept for tables without digests, and for a renamed file with a small patch |
| Hash the member's bytes against the new table | A removed or skipped file has no bytes to hash |
| Carry a preference by size, but never as `remove` | Silently skips an unrelated film |
| A digest of samples | Cheaper, but equal for two tracks that differ in a few seconds. Not built |
| **A digest of each whole file in the table** | Chosen. 8 bytes a file, 48 kB for 6,000. `publish` reads the source twice, because the layout depends on the digests |

**A wrong guess:** that the rule of a withdrawn file can wait at its old path. In 26 of 60 random histories of renames another file took that path first. Such rules are now kept by digest.

A finished, skipped film could simply become `normal`. Then its replacement would be fetched against the member's choice, so the exception is tied to its digest.

## Migration and import stay two mechanisms

Import alone would save about 200 lines, and would copy every renamed file: renaming the top directory of a 48 GB pack would write 48 GB and need that much free space. Handing over by rename is also what lets a correction keep pieces without reading them.

The state machine does not change that. Migration moves whole files between versions under the exclusive lock, and trusts records; import writes single pieces of one version in the background, and trusts only hashes. They already share `finder` and `MatchFiles`. Import is the fallback for whatever a migration does not hand over, which is how a [locked file](real-disks.md) is renamed without code of its own.

## Two removals that never finished

Choice history 400856: a move changed a file's timestamps, and the removal of its neighbour took their shared piece. A file that lacks a skipped piece is never hashed, so it counted as an edit for good. Its digest now decides. **A wrong guess:** that the reorganizations in the plan mattered. They had published nothing.

Choice history 400960: the 15 pieces were owed in open swaps with a partner that never traded again. **A wrong guess:** that the withdrawal and return had lost track of the file.

| Option | Verdict |
|---|---|
| Excuse owed pieces in the check | A pair can owe 64, so a short film or a taken-down still could stay for good |
| Delete them at once | Every removal during a download would cost write-offs |
| **Delete them after 5 minutes** | Chosen. A partner that returns later writes off at most two pieces |

The same code left a trimmed, retained file's pieces in its record, so an undone correction announced pieces that were gone. They now leave the record first.

## A full disk

A shortage that is found in advance no longer unloads the store, so listing, skipping and removing go on. For the few bytes that a remedy must write:

| Option | Verdict |
|---|---|
| Overwrite a preallocated rules file in place | Fails on copy-on-write volumes, which include every Mac |
| Punch holes instead of copying the shared pieces | Three system calls, of which only one can be run here, and wrong for a hard link |
| **A reserve file that is deleted on demand; shared pieces held in memory** | Chosen |

# The states of a file, and what a preference follows

## Problem

Running the product as a member would lost files in four ways. A rename of two files of equal size deleted the kept one. Skip followed by a rename, or by an undone withdrawal, hid finished films. A renamed directory forgot its removal. On a full or small disk, none of the documented remedies worked.

A file had a stage, a preference and five booleans, and preferences followed `MatchFiles`, whose last resort is the size.

## One table

The reachable combinations are twelve states. Two booleans were not states at all: one caches a directory sync, and one can be derived. Tests walk the table and check its invariants, such as that no skip or lost piece takes a final path.

An embargo fits as a `Locked` state between Verified and Finished, with one event for the key. States are derived at each load, so a locked file needs only a partial name of its own. It would be decrypted into a copy, one file at a time, and `assemblePiece` and `writePiece` would apply the keystream to unlocked files. None of this is built.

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

## A full disk

A shortage that is found in advance no longer unloads the store, so listing, skipping and removing go on. For the few bytes that a remedy must write:

| Option | Verdict |
|---|---|
| Overwrite a preallocated rules file in place | Fails on copy-on-write volumes, which include every Mac |
| Punch holes instead of copying the shared pieces | Three system calls, of which only one can be run here, and wrong for a hard link |
| **A reserve file that is deleted on demand; shared pieces held in memory** | Chosen |

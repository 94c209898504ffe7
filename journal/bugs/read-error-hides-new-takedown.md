# A read error on `takedowns.json` hides a new takedown

A model that tested a member's files and wrote none of the code found it on the real programs, with `strace` failing the file's reads. A running member kept the film of a second takedown and was "complete", with no cause.

**Cause.** Since [an earlier fix](read-error-empties-file-lists.md), no takedown is stored while the last ID is unreadable. An open store does not read an unchanged file again, so it never paused.

**Fix.** After a medium error, the peer rewrites the file from the takedowns that it last stored, and then adds the new one. On the real programs the film was deleted and the takedown confirmed.

**Cost.** A file that is already unreadable at the start still pauses the pack, with its name in the status. If the rewrite fails too, the takedown stays unconfirmed and is tried every 5 s, without a cause in the status.

**Test.** `TestBadSectorInTheStoredTakedownsHidesNoNewOne`.

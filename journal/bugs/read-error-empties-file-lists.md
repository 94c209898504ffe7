# A read error makes a list of files, or the takedowns, count as empty

Reading the code showed it. On the real programs, with `strace` failing the reads of `imported.json`, a withdrawal hid the member's own copy, to be deleted after 7 days. Go tests showed two more results: a takedown was confirmed beside a film that only `downloaded.json` had, and a taken-down film was stored again while `takedowns.json` was unreadable.

**Cause.** These files were read as empty after any error, and an update then overwrote them. The name of a list also depends on the identity file, which was read in the same way.

**Fix.** An I/O error or a lack of descriptors now leaves the contents unknown. Such a list is not written, a correction moves no file, no takedown is confirmed, and the pack pauses with that error. An absent or damaged file still counts as empty.

**Cost.** A bad sector in one of these files pauses the pack until the member deletes the file that the status names. A running member [rewrites its takedowns](read-error-hides-new-takedown.md).

**Tests.** `TestReadErrorOfTheImportsLosesNoOwnCopy`, `TestReadErrorOfTheDownloadedListConfirmsNoTakedown` and `TestReadErrorOfTheTakedownsEndsNone`.

# One failed read makes a member run without its saved catalog

- **Found by** a model that tested this round's fixes and wrote none of them. 0.5.0 has it too.
- **Symptom.** Reads of `mesh` fail with `EIO` for the first 2 s of a start without a server. The member waits for a coordinator, and keeps a film after its scheduled takedown.
- **Cause.** The file had four readers, of which three took any error for an empty file. The next save would also have dropped the catalogs of former epochs.
- **Fix.** One function reads it. An error that a later read may not have fails the start, which `NewWithRetry` repeats as a pause. Only an absent or damaged file counts as empty.
- **Cost.** A bad sector in that file pauses the member, with the file's name, until it is deleted.
- **Test.** `TestNoFailedReadMakesAStartForgetTheSavedCatalog` fails each read in turn.

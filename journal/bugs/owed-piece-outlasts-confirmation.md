# Owed pieces outlasted a takedown's confirmation

- **Found by** a model that read the journal and the manual of 0.5.0, and wrote none of the code.
- **Symptom.** A member confirmed while hidden files kept up to 0.9 MB of the film for open swaps, for 5 minutes, or without limit while it had no file table.
- **Cause.** The confirmation waited for files, and not for pieces.
- **Fix.** It waits until no owed piece has taken-down bytes. A pack that is not loaded also gives them up after that timeout, which is now 4 minutes, a reload of unchanged rules no longer restarts that time, and a removal erases the spool's released slots at once.
- **Test.** `TestOwedPieceOfTheFilmWithholdsTheConfirmationUntilItIsDeleted`
- **Cost.** If a partner has vanished in mid-swap, the confirmation and `--exit-on-complete` wait for up to 4 minutes.

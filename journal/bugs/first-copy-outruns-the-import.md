# A member fetches a film that it is about to import

- **Found by** `TestFilmThatMovesToANamedPackIsImported` at a load average above 300: 108 and 144 pieces, against a limit of 89 and the usual 2 to 10.
- **Cause.** A member pauses its requests during an import, but knows of the import only once it has committed and loaded the table. An origin sends its first copy unasked, and each receipt opened its window further. With a delay of 1 s in that commit, 3 of 3 runs fetched all 203 pieces.
- **Rejected.** Pausing as soon as the table is whole ends the session, and costs a handshake even where nothing is imported.
- **Fixed.** `WaitForBacklog` also blocks from the last piece of the table until the store has published its status. No receipt leaves meanwhile, so the window bounds the waste. With the same delay, 3 of 3 runs pass. Test: `TestWaitForBacklogLastsUntilAWholeTableIsLoaded`

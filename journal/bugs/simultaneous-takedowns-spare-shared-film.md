# Two simultaneous takedowns each spared the film that their packs shared

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Both exited with 0, members kept the film in both packs, and every member confirmed.
- **Cause.** The plan was made before the lock, and repeated only after a new version.
- **Fix.** The transaction always plans again.
- **Test.** `TestSecondOfTwoSimultaneousTakedownsDeletesTheSharedFilm`
- **Cost.** The versions are read twice.

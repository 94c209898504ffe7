# A takedown was confirmed although an absent drive had the film

- **Found by** a model that read the manual's limits and the journal of 0.5.0, and wrote none of the code.
- **Symptom.** The member chose another location while its drive was absent, by `--download-again` or with a directory that had the same files. A takedown was then confirmed.
- **Cause.** The former directory was recorded without contents. An own cut of equal size also passed for the moved film.
- **Fix.** Unless the new directory has the former one's marker, the sizes of the stored files are recorded, so a takedown waits for a search or for `pollen files forget`. Without that marker, a file with another modification time is hashed before it counts as moved.
- **Test.** `TestDriveThatWasAbsentAtAChangeOfLocationWithholdsTheConfirmation`, `TestOwnCutOfEqualSizeIsNoMoveByHand`
- **Cost.** A member whose former drive is really lost must declare that at its next takedown.

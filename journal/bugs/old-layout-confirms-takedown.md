# In an old layout a takedown was confirmed beside a part of the film

- **Found by** a model that read the journal and the manual of 0.5.0, and wrote none of the code.
- **Symptom.** In a pack that an earlier release laid out, a film shares its first and last piece with other files. Those stayed, and the member confirmed.
- **Cause.** Shared pieces counted as deleted.
- **Fix.** While a taken-down file of over 512 KiB shares a held piece, the member does not confirm, and its status says why. `takedown` tells the operator to publish the pack without the file.
- **Test.** `TestStatusNamesALargeTakenDownFileThatSharesAPiece`, `TestPartlyKeptFileWithholdsOnlyItsOwnTakedown`
- **Cost.** Such a takedown stays unconfirmed until that publication.
- **Open.** Smaller files, which also share pieces in new packs, are confirmed as before, and so is a pack whose group the member has left. Withholding for them would leave ordinary takedowns of a film's directory unconfirmed.

# A cancelled premiere blocked new files after a recovery

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** The unchanged files of a corrected pack were refused as escapes. Afterwards every file of every new pack was, and needed an option of its own.
- **Cause.** A correction's padding depends on lost versions, so equal files gave another root. And no stored record would ever have a file of the embargo.
- **Fix.** The signed header shows whether only the padding differs: it has the file count and the sizes of the data and the table, in which encryption adds over 100 bytes to an entry. Such a version, and an embargo without a known file, give one escape for the pack, which `--outside-embargo .` confirms. Dropping that suspicion was rejected, since the withdrawn film could return under any name.
- **Cost.** Until that embargo is released, a publication with new files needs that option.
- **Test.** `TestLostCorrectionNeedsOneConfirmation`, `TestEmbargoWithoutAKnownFileNeedsOneConfirmation`

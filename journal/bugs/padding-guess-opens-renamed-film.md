# A guess about padding let a held film open

- **Found by** a model that tested the fixes to publishing and wrote none of the code.
- **Symptom.** After a recovery, a broader pattern, an exchange of names or a long new name published the film in the clear with `--yes`.
- **Cause.** A version whose sizes [matched the lost one but for padding](cancelled-premiere-blocks-new-packs.md) raised no suspicion. Sizes do not show which file is encrypted, or with which key.
- **Fix.** Such a version needs `--outside-embargo .`, and a file under a new embargo must be named.
- **Cost.** Unchanged files of a lost correction need that option too.
- **Test.** `TestLostCorrectionNeedsOneConfirmation`

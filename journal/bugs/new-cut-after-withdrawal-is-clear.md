# A new cut after a withdrawal was published in the clear

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A file was under embargo by its contents, not by the pattern. One correction withdrew it, and the next had a readable new cut at its path. A file that was added to a renamed directory under embargo was readable too.
- **Cause.** Only the previous version was searched for the replaced file, and hidden directories guarded only against empty ones.
- **Fix.** The last file that any stored version had at the path decides. A clear file in a hidden directory is a possible escape.
- **Second fix.** A later cut under a new name was still public. `listWithdrawnFiles` reads from the stored versions which large files have left an unreleased embargo without a successor. An added file of at least a quarter of that size is a possible escape, unless it gets a new embargo.
- **Cost.** A public film that follows a withdrawn premiere needs `--outside-embargo`. If the premiere is taken down, only the first does, so a cancelled one does not block its pack for good. The guard stays in spite of that refusal, because a published premiere cannot be recalled. [Its errors](withdrawal-guard-errors.md) are fixed.
- **Still open** if the former cut stays in any pack, or the new one is in another pack or much smaller, or another film has joined the embargo since the former cut. It then shares no path, pattern, directory or digest with the film, and `publish` gets the same input when a public film is added, which must work.
- **Test.** `TestNewCutAtAWithdrawnPathStaysUnderItsEmbargo`, `TestClearFileInAHiddenDirectoryIsAnEscape`, `TestRenamedNewCutAfterAWithdrawalIsAnEscape`, `TestCancelledPremiereNeedsOneConfirmation`, `TestKnownIssueRenamedNewCutBesideTheFormerIsClear`, `TestKnownIssueAnotherHeldFilmCountsAsASuccessor`, `TestKnownIssueWithdrawnPremiereBlocksEachPublicFilm`

# A new cut after a withdrawal was published in the clear

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A file was under embargo by its contents, not by the pattern. One correction withdrew it, and the next had a readable new cut at its path. A file that was added to a renamed directory under embargo was readable too.
- **Cause.** Only the previous version was searched for the replaced file, and hidden directories guarded only against empty ones.
- **Fix.** The last file that any stored version had at the path decides. A clear file in a hidden directory is a possible escape. Suspecting every new file after a withdrawal was rejected, because a cancelled premiere would then block its pack for good; so a later cut under a new name is not recognized.
- **Why no rule can recognize it.** Such a cut shares no path, pattern, directory or digest with the withdrawn film. `publish` gets the same input when a public film takes the slot of a cancelled premiere, which must work. It lists the file as added, and under no embargo.
- **Test.** `TestNewCutAtAWithdrawnPathStaysUnderItsEmbargo`, `TestClearFileInAHiddenDirectoryIsAnEscape`, `TestKnownIssueRenamedNewCutAfterAWithdrawalIsClear`

# A skipped film was deleted when the member restored it

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** A film at its limit of edited copies was skipped. The member copied the right bytes over it, and Pollen deleted that file.
- **Cause.** It made way for the partial file, which gets no name while it is skipped.
- **Fix.** Whatever is at that path stays until the film is selected, removed or taken down.
- **Cost.** None.
- **Test.** `TestSkippedFileThatIsRestoredAtItsEditLimitIsKept`

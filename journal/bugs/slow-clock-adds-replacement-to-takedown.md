# A slow clock added a replacement to a takedown unasked

- **Found by** a model that reviewed the limits of 0.5.0 and wrote none of the code.
- **Symptom.** If the operator and the servers shared a slow clock, a film that was published at a path of an expired takedown joined it, and members deleted it. The manual listed this as a limit.
- **Cause.** The command cannot know the true time, and guessed that the takedown was still ahead.
- **Fix.** It asks. New contents join a scheduled takedown only with `--into-takedown NUMBER`, and the refusal shows the clock. `--yes` would not do, because a replaced film needs that anyway. Renames, editions and other files need nothing.
- **Test.** `TestNewContentsJoinAScheduledTakedownOnlyByADeclaration`, which replaces `TestLimitSlowClockAddsAReplacementToAnAppliedTakedown`. `TestMembersDeleteWhatIsTakenDown` has the flag.
- **Cost.** One more flag for a correction of a film with a scheduled takedown.

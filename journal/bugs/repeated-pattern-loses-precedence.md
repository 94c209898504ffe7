# A repeated pattern lost its precedence

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** A correction had `--embargo "*.srt" --embargo "Moth*"`, of which the second was in force. `Moth.srt` opened with the other subtitles.
- **Cause.** The newest embargo always took precedence, wherever its pattern stood in the command.
- **Fix.** A new embargo records the older one that was listed after it (`Precedes`), so later corrections keep that order. Two patterns in force that are repeated in the other order are refused if both select a new file.
- **Test.** `TestRepeatedPatternKeepsItsPrecedence`
- **Cost.** One more stored field for such an embargo, and that refusal.

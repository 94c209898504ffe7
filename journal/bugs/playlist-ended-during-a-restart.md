# A playlist that ended during a restart never ended the stream

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Viewers were told for good that playback would resume.
- **Cause.** The end of every first playlist was taken for a leftover.
- **Fix.** The ingest marks its last segment, and the feed ends the stream if that is of the run which it continues. A playlist that is over ten minutes old stays a leftover, so that the next ceremony keeps its pre-roll.
- **Test.** `TestPlaylistThatEndsDuringARestartEndsOnlyItsOwnStream`.
- **Cost.** None.

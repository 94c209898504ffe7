# A copy of an encoder was another run, and a title card the same

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A standby that read a copy without modification times repeated a segment. Without `Last-Modified`, a title card that equalled the rehearsal's dropped the first 8 segments of the real broadcast, uncounted. A restarted encoder with the same title card lost 7 segments at every viewer.
- **Cause.** One fingerprint covered the content and, if there was one, the time. With a time it was too strict for a copy. Without one, a single match was taken for proof, by the feed and by the viewer.
- **Fix.** A segment has a fingerprint of its content and a dated one. Only the dated one is proof, and only it is in the header. Equal content counts within one stream, at the newest common media sequence, and if the run began before the position was written. A limit of 8 segments of lag was rejected, because it misses a restart within the first 8. Content alone made two test patterns one encoder, so that a standby waited for its own to catch up; a pattern now states no shared content.
- **Test.** `TestStandbyThatReadsALateCopyRepeatsNothing`, `TestTitleCardOfARehearsalDropsNothingOfTheNextStream`, `TestRestartedEncoderWithATitleCardIsPlayed`, and `TestIngestHistories`, which runs the real ingest.
- **Cost.** A position covers 16 dated segments instead of 32. Viewers no longer join two IDs of an undated run, so two broadcasters that have no contact and no common first segment can repeat one, with an interruption.

# A stale playlist file replayed segments

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A playlist file was its previous version for 0.5 s, and viewers played 0 1 2 3 4 1 2 3 4 5.
- **Cause.** Only a URL could be stale. A file that went back was always a restarted encoder.
- **Fix.** The ingest remembers the content and modification time of 1,024 segments. A playlist that goes back is a restart only if its newest segment is new or has been written again. See [segment-identity.md](segment-identity.md).
- **Cost.** A restart with identical output behind a URL is followed after 16 s, and the segments of that time count as missed.
- **Test.** `TestStalePlaylistFileRepeatsNoSegment`, `TestEncoderRestartWithTheSameOutputIsFollowed`

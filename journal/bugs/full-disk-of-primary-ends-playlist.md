# A primary's full disk ended the playlist

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** Players got `EXT-X-ENDLIST` for 3 s before the takeover, and the error named only the takeover.
- **Cause.** As in [a refused restart](refused-restart-ends-stream-and-standby.md), the end was announced after any error.
- **Fix.** An error aborts the run without an announcement, and is returned.
- **Cost.** As in that account.
- **Test.** `TestFullDiskAnnouncesNoEnd`

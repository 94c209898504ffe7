# A new session URL replayed segments

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** The source gave its variant a new URL at each load, and the time of the response as `Last-Modified`. After a pause of the encoder, segments played twice.
- **Cause.** Playlists at different addresses were matched by modification time alone.
- **Fix.** Equal content matches first.
- **Cost.** None.
- **Test.** `TestNewSessionAddressRepeatsNoSegment`

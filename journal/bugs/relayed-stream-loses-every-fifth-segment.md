# A relayed stream lost every fifth segment

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** ffmpeg relayed segments of 10 s, and so wrote two or three at a time. Every fifth was skipped.
- **Cause.** The first of three was dated 8 s back, above the age limit, although the delay never grew.
- **Fix.** The limit grows by the wait for a burst, if that was at most 13 s at the defaults.
- **Cost.** The limit of such a segment is up to 6 s higher.
- **Test.** `TestSourceThatWritesInBurstsLosesNothing`

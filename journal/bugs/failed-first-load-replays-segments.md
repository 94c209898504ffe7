# A failed first load replayed segments

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A restarted broadcaster's first request got status 503, and viewers played 0 1 2 3 1 2 3 4.
- **Cause.** Only a first load that succeeded marked the listed segments as old.
- **Fix.** The first playlist that loads is old, unless it was absent before and its segments are recent. See [segment-identity.md](segment-identity.md).
- **Cost.** Segments written while the first loads fail are not sent.
- **Test.** `TestFailedFirstLoadTakesNoEarlierSegment`

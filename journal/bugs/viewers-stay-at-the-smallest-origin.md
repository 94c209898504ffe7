# Viewers stayed at the smallest origin

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With shares of 0.45, 0.45 and 0.1, a broadcaster outage of 14 s left 8 of 10 viewers without a picture for good. Origins that were added during a stream got no viewer.
- **Cause.** The origin was a count of connection attempts. A futile search ended at the last choice, and nothing led back.
- **Fix.** A futile search ends at the first choice. A viewer elsewhere probes the origins that the current catalog ranks higher, and takes over the probe's connection if that origin has the stream. It keeps its origin meanwhile: leaving first would cost a dial timeout whenever the preferred origin is still cut off. Searching by probes alone was rejected, because the status of an origin without a feed must not be applied before the others have been tried.
- **Test.** `TestViewersFollowTheSharesOfTheOrigins`.
- **Cost.** One more handshake in a futile search, and one every 5 to 15 s, or in each retry spread, at a preferred origin that runs without the feed.

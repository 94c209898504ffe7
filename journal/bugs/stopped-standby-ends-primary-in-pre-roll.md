# Stopping a standby in the pre-roll ended the primary

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code.
- **Symptom.** The standby's encoder was tried for 18 s, and the standby was stopped. The primary exited with code 0, and none of its segments played.
- **Cause.** A regression of [the takeover in the pre-roll](standby-ignores-primary-whose-encoder-never-starts.md): the replaced primary became a plain standby, which exits when the stream ends.
- **Fix.** A primary whose encoder has delivered nothing by the other's end starts a new stream with its first segment. The first attempt [restarted ended streams](ended-stream-starts-again.md).
- **Cost.** If the standby carried the whole broadcast, a primary without an encoder keeps running, off air.
- **Test.** `TestPrimaryReplacedInItsPreRollOutlivesTheStandbysStream`.

# Stopping a standby in the pre-roll ended the primary

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code.
- **Symptom.** The standby's encoder was tried for 18 s, and the standby was stopped. The primary exited with code 0, and none of its segments played.
- **Cause.** A regression of [the takeover in the pre-roll](bug-standby-ignores-primary-whose-encoder-never-starts.md): the replaced primary became a plain standby, which exits when the stream ends.
- **Fix.** A primary that has published no segment starts a new stream one segment duration after the other's end, unless its own source has ended.
- **Cost.** If the standby carried the whole broadcast, the primary must be stopped too.
- **Test.** `TestPrimaryReplacedInItsPreRollOutlivesTheStandbysStream`.

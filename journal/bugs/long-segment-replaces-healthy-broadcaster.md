# A long segment replaced a healthy broadcaster

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** With segments of 6 s, one that came 1 s late caused a takeover.
- **Cause.** The primary planned 7 s of silence, and the standby allowed 6 s.
- **Fix.** The standby's timeout follows the duration of the last segment. It also allows for reconnecting after an origin's outage of 1 to 4 s, which had caused takeovers too.
- **Cost.** A takeover after a long segment is later by its excess.
- **Test.** `TestStandbyAllowsForLongSegments`, `TestShortOutageOfTheOriginCausesNoTakeover`

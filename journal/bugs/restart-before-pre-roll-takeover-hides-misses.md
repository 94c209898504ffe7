# A restart before a takeover in the pre-roll hid misses

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code.
- **Symptom.** The primary's encoder never started. After the standby's second segment, the primary or the server restarted. Viewers lost 3 or 4 segments and counted 1.
- **Cause.** One time served both the takeover's timeout, which must start again after a restart, and the count of missed segments, which must not.
- **Fix.** The count has its own time, which only a published segment or an outage longer than the stream's expiry resets. Segments that overflow the backlog count too.
- **Cost.** None known.
- **Test.** `TestRestartBeforeATakeoverInThePreRollHidesNoMiss`.

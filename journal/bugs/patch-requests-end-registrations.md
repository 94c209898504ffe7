# The requests for a patch ended members' registrations at a small budget

- **Found by** a model that tested 0.5.0 and wrote none of the code. This is what remained once the overload ended by itself.
- **Symptom.** A correction of 1 kB for 400 real members at 17 B/s each: up to 65% lost their registration for minutes, and the last had the file after 437 s.
- **Cause.** All dial the origin within seconds. The kernel answers each attempt unasked, and the coordinator's answers wait for that debt.
- **Fix.** Members that were registered when the correction came spread their first requests, so that the handshakes take 80% of the budget. All 400 stayed online, and the last had the file after 308 s (one run).
- **Cost.** The spread counts the invited, so with few online a member waits needlessly: 15 s on average among 120,000 at 20 MB/s, and [at most 5 minutes](patch-spread-has-no-bound.md). A member that gets the correction as it registers does not wait, nor does anybody if the spread is under 5 s.
  With emulated idle members at 17 B/s, which lost no registration either way, the median rose from 122 to 167 s, the last from 325 to 332 s, and the members with a failed dial fell from 327 to 0.
- **Test.** `TestOnlyALargeOnlineAudienceSpreadsItsRequestsForAPatch`

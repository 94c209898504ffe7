# A receiver's pause of one second reset a link between coordinators

- **Found by** a model that ran [120,000 emulated members](../whole-audience.md) against real servers.
- **Symptom.** Links to the coordinators with a dashboard ended up to five times in a run with a saturated processor. Each then sent the rows of its 15,000 members again, 6 MB, to a receiver that was already behind.
- **Cause.** The limiter resets a socket after 1 s without progress while half of its slack is queued. A separate coordinator's slack is 37 kB there, which two links fill. The first guess, spurious tail loss probes against the retransmission reserve, was wrong: a build that logged each reset showed only stalls.
- **Fix.** A link between servers is reset early only from 90% of the slack, where it does block other writes, and then after 6 s, which is under a member's timeout. Members' sockets go first.
  With 120,000 real members, the eleven links of a coordinator with round trips of 1-3 s filled half of its 25 kB, and ended in the same way.
- **Cost.** None for the budget, since queued bytes displace tokens. For up to 15 s, stalled links can leave the bucket a smaller burst, and for 6 s none.
- **Test.** `TestLinkBetweenServersOutlastsAShortStallUnlessItBlocksOthers`

# A stop at the total could exceed it

- **Found by** the last check of 0.5.0, in which 6,000 connected members took a total of 25 MB to 101.7% at a load average of 450. The cause was left open.
- **Cause.** Two kinds of bytes were uncharged there, and both grow with the load. One is [repeated SYN-ACKs](unanswered-handshakes-exceed-total.md). The other is resets: a stopping server closed its listener first,
  and held the port again only once every connection had ended, up to 2 s later. Every member redials in that time, and one reset for each of 6,000 is 1.3% of that total.
  Neither gave the 101.7%, which [returned after this fix](probes-exceed-total.md).
- **Fix.** Before the roles stop, a second listener that drops everything joins each TCP port.
- **Tests.** `TestRedialsGetNoResetWhileAServerStopsAtTheTotal`, in which all 20 attempts were reset without the fix, and `TestAnswersToUnfinishedHandshakesAreCharged`

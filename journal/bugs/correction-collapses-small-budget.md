# A correction collapsed a small budget

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After a correction of 1 kB for 400 members at 17 B/s each, 23 got it and nobody else in 9 minutes. All lost their registration.
- **Cause.** The server accepted connections until its debt was 128 KiB, or 19 s, and again once that had fallen to 16 KiB. The kernel's segments for the members' attempts thus kept the bucket negative, and no write was ever admitted. Members redialled an origin within 5 s, whatever their number.
- **Fix.** No connection is accepted while the debt and the pending handshakes exceed a second of the budget; the kernel then drops SYNs, which is free. That also holds against members of earlier releases. Members spread their redials of an origin, and their requests for a patch after a timeout, by `ComputeRetrySpread`. One spread inside `DialServer` was rejected: registrations and viewers have timeouts of a few seconds around the dial, and spreads of their own.
- **Result.** In one run of 400 real members, all had the correction after 437 s and all were registered again. At the worst, 30 s to 45 s after the correction, only 142 were registered.
- **Cost.** At the brief's size, a member returns to a restarted origin within 18 s instead of 5, and makes five requests instead of two to a silent one before it trades the file table.
- **Tests.** `TestSmallBudgetAcceptsOnlyTheHandshakesThatItCanAnswerSoon`, `TestRedialsOfADeadOriginAreSpreadByMembersAndBudget`

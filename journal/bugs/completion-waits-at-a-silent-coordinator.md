# A completion gets no receipt from a silent coordinator for minutes

- **Found by** reading, after a run of 40,000 real members in which those of a paused coordinator stayed with it for up to 346 s.
- **Symptom.** A member that completed in that time had no receipt, and the dashboard no row, until its next request for keys timed out. Among 120,000 that is up to 6 minutes later.
- **Cause.** Only requests have a timeout, and a report is none.
- **Fix.** A receipt that is 8 s late causes a request for keys, whose timeout ends the session.
- **Cost.** 165 bytes for each late receipt.
- **Test.** `TestMemberLeavesACoordinatorThatSendsNoReceipt`

# An abandoned registration showed a connected member as offline, and as exited

- **Found by** a model that ran [120,000 emulated members](../whole-audience.md) against real servers.
- **Symptom.** After a join that overloaded the coordinators, all 120,000 were connected, and the two dashboards counted 119,980 and 119,983 online, for good.
- **Cause.** A member timed out at one coordinator and registered with the next. The first then read its `Register`, and gave it a generation from its clock, so the highest. Its row won at the dashboard, again on every new link.
  The end of that connection also counted as the exit of the process, from which a verdict concludes "late". The member never answers such a session, so no device record tells it to register again.
- **Fix.** A report names its process, and the dashboard orders the reports of one process by their sequence numbers. A session that its member has not answered shows no exit.
  Dropping the rows of unanswered sessions was rejected, because they carry receipts. Testing the socket for a close before the registration only narrows the race.
- **Cost.** The optional field `Report.ProcessID`, 7 bytes in each report and row. Members of 0.5.0 lack it, and can still be shown as offline until their next change. A member that is killed within its registration is unknown instead of late.
- **Tests.** `TestAbandonedRegistrationDoesNotReplaceTheSessionOfItsProcess`, `TestAbandonedRegistrationIsNoExit`

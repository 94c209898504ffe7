# A server's new connection waits in the members' accept queue (open)

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** While 30,000 emulated members arrived, healthy servers raised "does not answer" for each other, and a link took 8 to 28 s after a restart.
- **Cause.** Servers and members share one listener, and nothing identifies a server before its handshake.
- **Not fixed.** [Established links](server-links-wait-behind-members.md) no longer wait. New ones would need a port of their own, which changes every operator's firewall.
- **Test.** `TestKnownIssueServerWaitsInTheAcceptQueueOfAnOverloadedOne`

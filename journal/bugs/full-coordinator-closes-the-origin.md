# A full coordinator closed the origin silently

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Once registrations had used the descriptors of `serve`, its origin accepted nobody, while `/readyz` said ok and the log had no line.
- **Cause.** Members could take every descriptor that was not reserved for files, and a refusal was not recorded. The limit of 250,000 connections was as silent, and refused servers too.
- **Fix.** A coordinator leaves an eighth of the descriptors, up to 8,192, to the origin and to other servers. For a minute after any refusal the process is not ready, names the limit, and logs it.
- **Cost.** A coordinator holds up to an eighth fewer members under a low limit of open files.
- **Tests.** `TestCoordinatorLeavesDescriptorsToTheOrigin`, `TestFullServerReportsItsLimitAndAcceptsServers`

# Five sources delay all handshakes

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** Five sources that send ClientHello messages at full rate [delay a server's other handshakes](../../docs/design/network.md#limits), and each answer costs about 1 kB of the budget.
- **Cause.** The server answers before the client has proved anything, and [the resource limits](../resource-limits.md) do not stop a flood.
- **Not fixed** for members. On Linux, [other servers no longer wait](server-connections-wait-in-accept-queue.md). Two changes were considered, and neither was built.
  A sixteenth of the reply slots for each source only raises the five to sixteen. Charging a source for each unfinished handshake would raise it to hundreds, but in an overload the members behind one carrier NAT time out too, and would then keep each other out.
  A cookie before TLS does not help, since these sources have completed TCP's.
- **Test.** `TestKnownIssueFiveFloodingSourcesDelayEveryHandshake`

# Five sources delay all handshakes

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** Five sources that send ClientHello messages at full rate [delay a server's other handshakes](../../docs/design/network.md#limits), and each answer costs about 1 kB of the budget.
- **Cause.** The server answers before the client has proved anything, and [the resource limits](../resource-limits.md) do not stop a flood.
- **Not fixed.** Untried: a cookie before TLS. There is no test.

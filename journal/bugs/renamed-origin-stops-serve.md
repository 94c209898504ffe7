# A new name for an origin stopped serve

A model that tested the servers and wrote none of the code found it. After the only origin's address was replaced by another name of the same machine, `serve` closed its ports until a restart.

**Cause.** An origin finds its entry by its address, and adopted a new one only at its start.

**Fix.** An origin that is no longer listed sends a UDP probe to each new address, and takes the one whose probe it receives. Adopting without a probe was rejected: a replaced machine would use the share of its replacement, and release keys that no hold can reach.

**Cost.** Members reconnect once. A changed port, or a machine that cannot reach its own public address, still needs the restart that the log names.

**Tests.** `TestRenamedOriginKeepsServing`, `TestReplacedOriginDoesNotTakeTheEntryOfItsReplacement`

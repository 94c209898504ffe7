# `serve` took the entry of its moved origin

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The origin had moved to another machine, and `serve` restarted before it. `serve` took that entry, stopped polling it, and under a total closed the only coordinator.
- **Cause.** A start took a silent new entry for its own new name.
- **Fix.** `serve` does so only if the entry has the host of its former one or of its coordinator. Otherwise it runs its coordinator and [probes](bug-renamed-origin-stops-serve.md).
- **Cost.** If only the origin gets a new host, and no probe arrives, the operator deletes the file that the log names.
- **Test.** `TestServeThatStartsFirstTakesOnlyAnEntryOnItsOwnHost`

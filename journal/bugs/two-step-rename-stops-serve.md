# A rename in two steps stopped `serve`

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The only origin's new name was listed beside the old, and later the old section was deleted. Origin and coordinator closed, and a restart exited with 1.
- **Cause.** Two addresses that were once listed together counted as two machines, so the origin sent no [probe](renamed-origin-stops-serve.md) to the other.
- **Fix.** An unlisted origin probes every listed address. `serve` does so after a restart too, because it [starts without an entry](removed-origin-stops-listed-coordinator.md).
- **Cost.** A removed origin that is left running sends each other origin a datagram, at intervals that grow to 10 minutes.
- **Limit.** `pollen origin` that was off during the second step refuses to start, and names the file to delete.
- **Test.** `TestOriginThatIsRenamedInTwoStepsKeepsServing`

# The rate probe measured a paused coordinator's backlog

- **Found by** a model, while it timed the pacer under bursts of CPU load.
- **Symptom.** Members were told from a hundredth to 200 times their upload rate. On quiet cores one estimate in eight was over 1.6 times too high at a round trip of zero.
- **Cause.** The coordinator used the times at which it read the padding, also for messages that had waited in its socket.
- **Fix.** It takes the median of three windows, each of which starts where it waited for input. See [rate-probe.md](../rate-probe.md).
- **Test.** `TestProbeIgnoresAPauseOfTheCoordinator`
- **Cost.** A disturbed or very slow probe lasts up to 0.3 s longer.

# A restart with a clock step and a takeover reset a viewer's counts (narrowed)

- **Found by** the simulated live history 8201119. It was not run on the real programs.
- **Symptom.** A viewer counted 36 segments on time and 2 missed, of 46.
- **Cause.** Its clock was set forward after the last save, so at a restart the counts seemed over an hour old. The stream's numbers should have refuted that, but a standby had taken over and skipped over 65,536 of them.
- **Fix.** Version 3 of `playback` records the boot and the uptime, which measure the age within one boot.
- **Left open**, until [the stream ID](../live-identity.md) replaced the age, across a reboot and on Windows, which has no boot ID. Counting the segments of the listed epochs instead was rejected: the next day's stream would look like a takeover, and the rest of the previous one would count as missed.
- **Tests.** `TestUptimeDecidesWhetherCountsAreResumedAfterATakeover`, `TestCountsOfVersion2AreRead`, and for the rest `TestKnownIssueCountsAreLostInARebootWithAClockStepAndATakeover`.

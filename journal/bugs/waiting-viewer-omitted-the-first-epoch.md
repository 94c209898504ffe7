# A waiting viewer omitted the first epoch

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A viewer that slept through the start and a restart of the broadcaster counted 6 of 15 segments, and an interruption.
- **Cause.** Only the current epoch has a clock, so only that one could be shown to follow the opening of the player.
- **Fix.** The viewer records that an origin had no stream, and owes every later epoch. An origin that has lost its disk says the same, so the epochs must also fit into the time since the opening.
- **Test.** `TestStreamThatStartsWhileTheViewerIsAwayIsCountedOrJoinedLate`.
- **Cost.** None. A viewer that reached no origin before the start still reports a late join.

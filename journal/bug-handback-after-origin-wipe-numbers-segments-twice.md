# A handback just after an origin's wipe numbers segments twice (open)

- **Found by** the simulated live history 8100243, which still fails. It was not run on the real programs.
- **Symptom.** In a replay, two viewers count 64 segments, and the checker expects 67.
- **Cause.** The standby was cut off from one origin, and the other was wiped. The primary returned before the standby had reached either again, so it continued from an older position and gave three of the standby's segments a second number.
- **Effect.** No loss is hidden. The encoder wrote 64 segments, and those two viewers, which never heard of the first three numbers, count each once. A viewer that played the three also counts them as missed.
  The checker expects both numbers of every viewer, because an origin had confirmed the first before its wipe.
- **Not built.** The primary would have to learn the position from the standby or from a viewer, because no origin had it.

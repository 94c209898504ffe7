# A correction is dated by a clock that nothing has checked

- **Found by** a model that read the documents of 0.5.0.
- **Suspicion.** If no server answers, `publish` signs the operator's time. With a wrong clock, a correction could count as before the deadline although it came after, or the reverse.
- **Result.** The date is signed as described, but no outcome reads it. A correction is in force from when a server has it, [by that server's clock](../verdict-evidence.md#which-catalog-was-in-force).
  The expected failure checked only the date, and was removed. The date still starts the dashboard's curves, and scales the schedules of assist and uneven swaps. Waiting for a server is no option, since a correction must be possible while all are down.
- **Tests.** "gets a correction that a fast clock dates later" and "returns for a late correction that a slow clock dates earlier" in `TestOutcomeOfOneMember`

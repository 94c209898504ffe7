# A member that quit near its completion had no outcome

- **Symptom.** In a history without faults (seed 229), a member quit with only verifying left and returned after the deadline. It was unknown in 3 of 48 simulated runs.
- **Cause.** The next process finished before it heard a coordinator's time, so no observation extended the period without the pack over the deadline. A second race had the same result:
  a store that finished while it was stopping was not observed before the last report, and got no receipt (1 of 12 runs of its test).

| Option | Result |
|---|---|
| Date the restart backwards by the uptime | A pause between the start and the coordinator's answer would make a punctual member late. Not built |
| Finish verifying before the exit | It can take minutes. Not built |
| **Record at the exit that the pack is lacking, and hear the time before opening the store** (chosen) | No process ran in between, and this one has not touched the files, so the period reaches that time. The wait is at most 5 s, and only after a missed deadline |

My first attempt never waited, because it read the peer's catalog, which is nil until discovery delivers the saved one. The next process clears the record before it opens a store, so a crash still gives unknown.
So does an exit during a storage fault, which can end while nothing runs. A member that copies the files in while it is stopped is late, since nothing had verified them.

- **Tests.** `TestMemberThatIsStoppedWithoutThePackAtTheDeadlineIsLate` failed in 12 of 12 runs before, and `TestMemberThatFinishesWhileItQuitsIsOnTime` in 1 of 12. Both passed 12 of 12 afterwards, and seed 229 passed 60 of 60.

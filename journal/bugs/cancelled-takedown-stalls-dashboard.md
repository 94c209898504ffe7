# A cancelled takedown made every summary take seconds

- **Found by** a model that tested the limits and wrote none of the code, with real servers and emulated members.
- **Symptom.** With 15,000 offline members, a takedown of 3,000 files and a cancelled one of 1,500, `/api/summary` took 4.8 s instead of 0.07 s.
- **Cause.** The status and the outcome of each member compared the two takedowns' digests again, with a linear search.
- **Fix.** A view compares each takedown once. It also reads file tables only after it has released the mutex, which let the dashboard's own cache of taken-down paths go.
- **Test.** `TestCancelledTakedownIsComparedOnceForAllMembers`

# A repair during an outage makes a punctual member late (open)

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member reported a lost file, and `serve` stopped. The member was complete again 38 s before the deadline, and `serve` returned after it. The verdict was "target missed".
- **Cause.** [An earlier fix](bug-late-repair-counts-as-on-time.md) takes the time of the next report for the end of a repair, since a member states only its first completion.
- **Why it is open.** The report needs the time of the repair, and there was no time left to add it. The earlier fix stays, because without it the verdict errs towards "target met".
- **Expected failure.** `scripts/known_issues/repair_during_outage_makes_member_late.py`

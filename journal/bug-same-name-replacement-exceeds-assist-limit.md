# A replacement under the same name spends its assist again (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** An origin had assisted members, and a machine with its address and without its state replaced it. The origins spent 181% of `assist_limit`.
- **Cause.** An origin ignores the count that others report for its own address, and [the counts](bug-replacement-origin-exceeds-assist-limit.md) are maxima by address instead of sums by account.
- **Why it is open.** It was found too late for a tested fix.
- **Expected failure.** `scripts/known_issues/same_name_replacement_exceeds_assist_limit.py`

# An idle member never noticed a silent coordinator

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A complete member stayed on a replaced version for over 25 minutes while its coordinator hung, although the other servers were up.
- **Cause.** It sent only reports, which have no answer.
- **Fix.** It asks for the released keys also when it expects none, and leaves a coordinator that does not answer in 8 s. TCP keepalive would not do: a hung process's kernel answers it.
- **Cost.** About 165 bytes of egress for each request. The interval is 30 s, or longer if that would exceed 0.1% of the budget, and at most 4 minutes.
- **Limit.** Until then, and while it reaches no server, a member cannot know of a correction.
- **Test.** `TestIdleMemberLeavesASilentCoordinator`
- **Still open** for that reason. `scripts/known_issues/isolated_member_stays_complete.py` shows it.

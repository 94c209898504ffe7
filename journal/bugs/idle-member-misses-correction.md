# An idle member never noticed a silent coordinator

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A complete member stayed on a replaced version for over 25 minutes while its coordinator hung, although the other servers were up.
- **Cause.** It sent only reports, which have no answer.
- **Fix.** It asks for the released keys also when it expects none, and leaves a coordinator that does not answer in 8 s. TCP keepalive would not do: a hung process's kernel answers it.
- **Cost.** About 165 bytes of egress for each request. The interval is 30 s, or longer if that would exceed 0.1% of the budget, and at most 4 minutes.
- **Test.** `TestIdleMemberLeavesASilentCoordinator`

## In a large audience

For 120,000 members the interval is 4 minutes, so a correction or a key still arrived up to 7 minutes late.

| Option | Verdict |
|---|---|
| Ask every 30 s | 660 kB/s, or 1.2 paid copies of the pack a day, for as long as members run (computed) |
| The coordinator sends a heartbeat, whose acknowledgement is free | About 90 bytes instead of 165: not even twice as often |
| An idle connection to a second coordinator | Doubles the coordinators' connections, and its NAT mapping costs egress too |
| **Poll another member every 30 s** | Chosen. No egress, and about 6 kB for each poll (estimated). A member that has heard passes it on, so the last ones find it sooner than the first |

Only a member without partners polls, and only if its interval exceeds a minute or it has no coordinator. It asks public members, since others need the coordinator's signal. After it has learnt something that way, it tests its coordinator at once.

Simulated, with 24 real peers under the intervals of 120,000, half of them public, and one of two coordinators hung: the last member had the correction after 29-90 s (20 runs, median 46 s), and without polls after 166-366 s (10 runs).
`TestIdleMembersOfAHungCoordinatorLearnOfACorrectionFromOthers`. Its address books are full of running members; a book of members that have all quit leaves the former delay.

A member that reaches nobody cannot know of a correction. That is a [limit](../../docs/manual/limits.md).

# A verdict from receipts

## Problem

The verdict had to name, for every member, whether it had the pack at the deadline. It did that from 13 timestamps of the member's clock, the signer's clock in the
catalog and the dashboard's own, and repaired each against the others. Fifteen known issues were pairs of histories that left the same timestamps. Ten members showed a plainer fault:
with the server down across the deadline, it said "target missed", and "target met" once three punctual members had returned.

## Options

| Option | Result |
|---|---|
| More repairs of the member's times | Each earlier one moved the error to another history |
| A receipt for a completion, and nothing else | Cannot tell a loss after the deadline from one before it, so every later repair would make its member unknown. Cannot show that a member lacked the pack throughout an outage |
| Let the dashboard date each change of a report | Coordinators merge rows for 2 s, and a report that waited in a paused coordinator looks later than it is |
| Let the member state a completion's age by its uptime | Sound for honest members, and exact for those that run through an outage. Not built: a member could predate its completion, so the receipt would prove nothing |
| **Periods with two bounds** (chosen) | The receipt bounds a period's start from above, and a coordinator's time plus the uptime bounds its end from below. Every delay or pause widens the uncertainty, and never reverses an answer. That deleted the delay estimator and its round trip too |
| Date catalogs by their signer | A slow clock puts a late change before the deadline. The dashboard instead stores the terms that it saw on each side. The cost: a correction during an outage across the deadline leaves the verdict undetermined |

I first meant to call every silent member without a receipt late if the servers had no gap. A server that is cut off from its network has no gap, and its members would have been late.
So the member must also have closed its session. I also designed a weaker kind of gap for an orderly restart, in which nobody can join, to keep members that never joined late.
A restored file from an orderly stop looks the same, so I dropped it. A restart therefore makes them unknown.

For a step of the server's clock I considered widening the deadline by the step, which keeps early finishers punctual. It needs the time of every catalog as well. A step across the deadline makes everybody unknown instead.

## What the tests found

All but the last are simulated.

| Test | Finding |
|---|---|
| The model of one member, with the real log and dashboard | "A loss that follows a cancelled takedown is no loss before the deadline" hid a real, earlier loss (seed 155). A period now records the member's catalog, so the rule applies only if the loss was observed after the cancellation |
| The same | A removed file that is fetched again together with a lost one stayed excused after the repair (seed 298), unlike before |
| Whole swarms | Two corrections within a second pushed the period of the deadline out of a list of four before a coordinator had forwarded it (seed 104): unknown without a fault. The list has eight, and drops periods that ended before the deadline |
| Whole swarms | A member that quit with every piece but had not verified them is unknown although no fault occurred (seed 229, in 1 of 24 runs). [The fix](bugs/exit-near-completion-has-no-outcome.md) records the exit |
| 23 real members under faults | A finish time moved by 5 s. A coordinator can date an old report's period after the completion that followed it, which looked like a loss. The periods of an old report now precede the newest one |

The model gives the exact verdict in 6,000 histories without outages, in most of which the member's clock steps at every event. With the server down at half of the deadlines, 2,437 of 6,000 are
undetermined and none is wrong. The earlier design answered all of those, if the member's clock was right.

## Limits, checked

- A clock that is wrong on every server when it reads the deadline, and is not set across it, leaves the inputs of a swarm whose deadline is elsewhere.
- A disk that is rolled back to before an unreported completion equals that of a member that never finished. A member that quits, restarts without reaching a coordinator, finishes and never returns equals one that only quit.
- 9608cf5 stored one completion for each member, which a correction overwrote. Its recorded dashboard says "target missed" with 1 on time where 2 were.
- A copy of a disk can make every report that its original can, so a replacement confirms a takedown for its predecessor only by the mount's identity.

## Other answers of the dashboard

| Fault | Cause | Change |
|---|---|---|
| Nobody was listed as late after a late correction | The cause followed the current version | The list follows the outcome |
| "No partners" for members that quit | A member loses its partners just before its last report | An offline member keeps only causes that outlast a restart |
| Members outside a group were unconfirmed | The list had everybody who had joined, for any pack | The pack records name the packs with the files, and the dashboard keeps everybody that each was for. It no longer needs to know who has joined, which it had inferred from file IDs |
| Running servers were "down" at a spent total | The asking server may send nothing | They are unknown |
| 11 members predicted 10,586 | Members that had joined earlier counted as the arrivals of the first second, when one household in a thousand has arrived | Only arrivals since the publication count, each for at most ten more |
| "On track" with a damaged source | The estimate ignored the source | It blocks the estimate until the first copy is out |

## Review by a model that wrote none of it

It ran about 40 scenarios of five real members: `serve` paused, killed or wiped across the deadline, two coordinators, replacements, takedowns, cancellations, and upgrades from bf0ac614.
They showed [two](bugs/receipts-within-one-second.md) [wrong](bugs/first-dashboard-calls-unseen-members-late.md) verdicts, and no wrong confirmation or list of a takedown.
The replacements of the model and of the takedown script are as strict as the new contract allows, except that the model had lost its five rare seeds, which are back. The limits' arguments hold. Two are new. One is from seed 744:
a member that finishes just after `replace` has revoked it can get no receipt, so it is unknown if its new invitation first runs after the deadline.

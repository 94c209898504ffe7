# Admitting 600,000 viewers on 20 MB/s

Each viewer needs a first piece from an origin. With 17.9 kB for that piece and 3.6 kB of control traffic, 600,000 viewers took 11 minutes. The target
was 3 minutes, which allows 5.9 kB for each viewer, of which idle probes and keys take 0.7 kB.

Two tools gave the figures. `livesim` models the policy and charges a constant for each control message. `TestViewerAdmission` runs the product's own viewers and
servers in virtual time, with the 33 B/s that each of 600,000 viewers has, plus 7 kB/s for the seeds. The model alone would have declared success after the first change.

## A cheap first piece

| Option | First piece | Verdict |
|---|---|---|
| A longer pre-roll of full-size padding | 17.9 kB | Every viewer uploads 3.5 Mbit/s of padding for a quarter of an hour |
| Pieces of 1 KiB for the whole stream | 1.8 kB | Sixteen times the swaps, and 70% overhead |
| A permanent rendition of small padding | 0.6 kB | It would also serve late joiners. But viewers would then give real pieces for worthless ones during the programme, which is a gift |
| **Pre-roll padding with the usual k, and pieces of 64 bytes** | 0.6 kB, nearly all proof | Chosen. Any piece already pays for any other |

I expected to need some chunks of full-size padding before the programme, for the estimate of the uplink and the choice of rendition. With 2,000 simulated viewers of
`ceremony-households`, a pre-roll of 48 s and 20 s of programme, it gained nothing:

| Full-size chunks before the programme | On time | In the best rendition | Origin copies |
|---|---|---|---|
| None | 100% | 94.9% | 2.0 |
| 6 | 100% | 94.2% | 3.4 |
| All, as before | 100% | 94.3% | 5.3 |

Forty real viewers also had 100% with none. So the rule has no parameter, and the broadcaster needs no announced time.

## Collapse

With small pieces alone, the product admitted nobody: 0 of 400 viewers had a partner after 380 s, with the budget fully used. The announcement and the notice of the
stream went to all at once, and each caused a probe. Replies then took longer than the timeouts of 6 and 8 s, everybody reconnected, and handshakes expired in a
first-in, first-out queue after they had been paid for. Nothing ended that state.

| Change, each added to those above | Viewers with a partner after 180 s |
|---|---|
| Paced notices; a waiting viewer repeats its demand once a minute; seeds do not wait for a backlog of control messages | 0 of 400 |
| Handshakes below existing sessions, newest first | 103 of 400, then falling |
| The feed's receipts at the priority of seeds; a handshake after every 32 KiB | 45 of 400 |
| The coordinators pace the announcement; fewer dials in the pre-roll | 0 of 400 |
| Retries spaced by members ÷ budget, because the kernel's 300 bytes for each unanswered attempt filled the budget | 77 of 400; 422 of 1,200 |
| Each first piece is charged the 2.4 kB of introductions that follow it | No gain alone: 328 of 1,200 at 110 s, against 340 |
| Probes that only check or refine are spaced like retries; notices take 15% and skip viewers that have probed | **1,200 of 1,200, after 150 s** |

Each row is one run. With 400 viewers the seeds take half of the budget, so those rows only show whether the collapse ends; that misled me for three steps.
The last cause was a positive feedback: a reply that takes over 250 ms made a viewer probe again after 2 s, and its demand and the announcement each brought a probe forward.
Viewers had 4.2 statuses each in the first minute, and 2.1 afterwards. Whether the last row works without the one before it was not measured.

## Introductions

The model had charged 60 bytes for an introduction. With its signal the product sends about 190, and introductions became 57% of the cost. A newcomer dialled all 16 partners,
and early viewers then shed the excess. 30,000 simulated viewers on 1 MB/s, connected beforehand:

| Partners that a viewer seeks in the pre-roll | Coordinator bytes for each | All admitted after |
|---|---|---|
| 16 | 3,200 | 180 s |
| 10, and 16 with the first segment | 2,050, then 400 at once | 140 s, but that burst stopped the model's seeds |
| 10, or 16 while it lags | 2,860. A newcomer always lags | 170 s |
| **10, and 16 at a random time in the programme's first minutes** | 2,050 | 140 s |

Partners' gossip could replace most introductions at no egress. It was not built: partners of partners form triangles, and the depth of the swarm is what limits it at this size.

## The programme

Admission was not the end. In the same test the swarm collapsed 20 s into the programme: extra seeds took half of the budget, every viewer that lagged dialled the rest of its partners,
answers came late, and the closes and handshakes of 1,200 reconnections, which the kernel sends unasked, stalled even the feed. Extra seeds now take half of what remains after the distinct pieces and
12 B/s for each viewer, lagging no longer raises the target, and the timeouts of probes and of a viewer's requests for candidates grow with members ÷ budget. That held for 50 s.
The lower target applies only where members ÷ budget is large, because it cost a small audience about 5 points of the best rendition.

The question for a larger machine: do 600,000 modelled viewers, which need 40 GB and nine CPU hours, play 99.9% on time, and does the product's code stay stable when its test pays for the programme's distinct seeds?

The first run was stopped at 90 s of the pre-roll, with 291,000 admitted, because it would have taken 80 minutes on 32 cores. A fifth of it, 120,000 viewers on 4 MB/s, was admitted at the same pace, all after
160 s, and played 100.000% of 40 s on time. The model charges control traffic but delays none, so it cannot show the collapse.

The product's code, with 1,200 viewers, one run each. A member with partners now also waits before it seeks a stand-in at an origin. The programme's distinct seeds take 14 kB/s, of which the test adds only 7 to its budget:

| Added to the budget | Extra seeds while control messages are queued | Viewers with partners, 80 s into the programme | Outcome |
|---|---|---|---|
| 7 kB/s | Sent, as on main | 1,061 | 664 after 120 s |
| 7 kB/s | Suspended | 1,157 | Stopped at 90 s |
| 16 kB/s | Sent | 1,198 | Stopped at 80 s |
| 16 kB/s | Suspended | 1,199 | Ran to its end: 99.5% on time |

Counting the servers' messages by type then showed a cost that has nothing to do with the stream. Ten minutes after its start, each member behind NAT tests its reachability once more, by registering again.
These viewers start ten minutes before the pre-roll, so 21 sessions ended every 10 s, and their handshakes, retries and polls of the origin went on into the programme. A large audience now spreads that test over hours.
Extra seeds now wait behind control messages, like grants, instead of being suspended: where the budget suffices, that costs them nothing. With 7 kB/s added, one run each:

| Extra seeds wait | [Fewer reports](where-the-time-goes.md#the-first-piece-was-not-the-limit) | Tests spread | All admitted after | Viewers with partners, 90 s into the programme | On time |
|---|---|---|---|---|---|
| Yes | No | No | 130 s | 1,091 | Stopped |
| Yes | Yes | No | 130 s | 1,200 | 97.5% |
| No | Yes | Yes | By 150 s | 1,145 | Stopped |
| **Yes** | **Yes** | **Yes** | 110 s | 1,200 | **99.2%** |

The collapse is gone, and 99.9% is missed. The budget is full throughout the programme: pieces take about half of it, introductions and their signals 6%, statuses 4%, and headers and acknowledgements most of the rest.
`TestKnownIssueViewersMissSegmentsAtTheBudgetOfALargeAudience` keeps the case.

## Connecting ahead

A handshake with an origin and a registration cost another 6 kB, which three minutes do not cover. Joining every running member by itself would double the audience, use
uplinks without consent, and lose half of all partners two minutes into the programme. So a member declares it: by an open player, or by a reservation, which connects it
5 to 20 minutes ahead and leaves at a random time if no player follows.

## What stands in the way

- A viewer that arrives during the programme, or restarts, still needs a full piece: about 500 a second.
- After an outage of over two chunks, every viewer needs one, which takes 20 minutes for 600,000 unless the broadcaster is restarted with a pre-roll.
- Clock probes take 12% of the budget for as long as 600,000 viewers are connected.

## The known issue at a size for CI

The first search stopped too early. With 30, 40, 60 and 100 viewers, on 14.8 to 18.5 kB/s (simulated, one run of each of eight settings), all of six segments were on time; at 14.3 kB/s nothing is broadcast.
The run of 1,200 viewers leaves each 27 B/s beyond the 14 kB/s of seeds. With that budget, and 13 to 21 segments:

| Viewers | On time in each run | CPU time |
|---|---|---|
| 60; 100 | 100%; 100% | 45 s; 80 s |
| 140 | 98.9%, 99.5%, 99.1%, 99.2% | About 2 minutes |
| 160 | 99.86%, 98.3% | About 3 minutes |

So the expected failure has 140 viewers, and repeats its run up to four times until the misses show. With 10 B/s or less for each, 100, 140 and 300 viewers did not recover in five minutes, and played 11 to 23% of their segments.
`TestViewerAdmission` runs 24 viewers, and requires 99.9%.

# Where a device record lives

## Problem

Every coordinator stored every record, and forwarded each change that it received to all others. The cost of a registration therefore
grew with the square of their number: 145 B with 2, and 14.9 kB with 16. Once coordinators shared the budget, that was paid from the first copy.
The records prove a lost ledger, so a smaller copy must not give a wrong answer.

## Options

| Option | Frames for each registration | Outcome |
|---|---|---|
| All records everywhere, without forwarding | About 145 B × (N − 1), by calculation: 2.2 kB with 16 | Over the target, and every coordinator keeps 1.2 million records |
| Two replicas | 145 B | With 4 of 12 coordinators lost, 9% of the members have no replica. With three, 1.8% |
| Three replicas, read at every registration | Four more packets and their acknowledgements, about 650 B on the wire, by calculation | Simplest, because no coordinator needs to know whether it is current. Too dear, and it adds a round trip |
| **Three replicas, read only when in doubt** | 142 B with 2, 292 B with 4, 303 B with 16 | Chosen. `TestTrafficBetweenCoordinatorsForEachRegistration`, simulated network |

The replicas are the first three of the member's own ranking. It fails over in that order, so it nearly always registers at one.

On the wire, with 16 real coordinators in a network namespace and emulated members that join at 200 a second, one run each:

| All bytes between the coordinators, with headers | Before | After |
|---|---|---|
| For each of 8,000 registrations and their ends, beyond the idle rate | 30.6 kB | 1.6 kB |
| While the 9,000th to the 16,000th join | | 0.2 MB/s, so 1 kB each |
| Idle, shortly after the start | 175 kB/s | 62-156 kB/s |

So the records meet 500 B, and the sum does not at this size. The rest does not grow with the registrations: the samples of 512 members on each link,
which those 8,000 just fill, the servers' polls, and the headers of one packet for each link and update. For the last, updates slow from 0.2 s to 1 s as the
links grow in number. Reports to a dashboard are not included.

## What "in doubt" had to cover

Forwarding had hidden several cases. Each now has a rule, and a test in `devices_replication_test.go`.

- **An old or empty disk.** A coordinator used to answer at once and push the evidence later. Waiting for a whole copy would take minutes at
  1.2 million members on a base share. So it reads the one record that it needs, while the copy proceeds in small pages.
- **A sender that reached only one replica and then died.** The other would believe itself current once the sender returned with an empty disk.
  Each record remembers the link that brought it, and is passed on when that link ends. That costs about 130 B for each member of a lost coordinator.
- **Two devices at coordinators that are no replicas.** They subscribe. The first design cleared a subscription when a higher generation arrived,
  but a copy from a third replica can bring that generation after the subscription. An explicit release has no such race.
- **Leftovers.** Keeping a former replica's copy forever looked safest. But it is sent again on every new link, and its old position is then pushed to the member as
  evidence each time. It is deleted once all three replicas confirm it, and only under the same list: two coordinators with
  different lists could otherwise each delete what the other has confirmed.
- **A removed coordinator.** Only the lower address of a pair dialed, and only listed addresses, so a removed one that sorts last could hand over nothing. It now dials.
- **All three replicas down.** "No record" verifies a wiped ledger as a new one. Before, any survivor had the record. The answer is now "unknown", and the member
  stays unverified as in an outage.
- **Links that take longer than the wait for them.** At 200 kB/s, a wiped coordinator needed 3.6 s of budget for its start. In one history of 16 it then answered "no record", 0.4 s
  before the third replica's arrived. A replica without a position now answers "unknown" until it has heard both others.

That rule first had three gaps. It left out lists of two or three, so that new members would not be unverified whenever one of two is off. It trusted an old disk that had a position.
And a coordinator that is no replica trusted the first replica that answered, even a wiped one. Each was a wrong answer, and seven of the eight cases of
`TestRecordIsUnknownWhileTheOnlyRunningReplicaHasNotCaughtUp` failed. One rule now covers them: each replica must have answered, or have sent its records to one that has.
An answer names those, so one running replica that has caught up still suffices. The price is paid only by a festival that starts with a coordinator off: its members are
unverified for a minute, or for 5 s if they find nobody else. A sole coordinator has nobody to catch up with, and its empty disk is a first start.

## Side effects

The dashboard learned of joined members from its own coordinator's records. Each coordinator now names those of its records, at 5 B each.
`RankCoordinators` hashed inside the comparison of its sort. It hashes each address once, because loading a file of an earlier release ranks every member.

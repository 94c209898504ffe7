# The operator's steps with the whole audience connected

## Problem

The servers' budget and memory had been fixed at 400 to 15,000 members, with small packs, and extrapolated. Nothing had run a correction, a takedown, a release, the deadline, a restart or a ceremony's start with 120,000 connected.

## Method

[`scripts/audience.py`](../docs/testing/audience.md): real servers at 20 MB/s, **emulated** members. Eight coordinators and four origins are separate processes, because one may have only 20,000 descriptors.
They cost more than the runbook's one `pollen serve` would: links, replicas, loans, and twelve runtimes. Egress is the kernel's count, and downloads of the first copy keep the budget in use.

| Option for the members | Result |
|---|---|
| The product's discovery service for each | Not built: it needs an endpoint with two more descriptors, and would verify every document 120,000 times |
| A request and its answer, as `pollen-lab load` had | It discards pushes, so it sends none of the reports that a change causes |
| **One reader and one timer for each, with the product's patch client, key intervals and clock probes** | Built; 70 kB for each member in the generator |

## Result

The servers have four cores of a quiet machine, and the generators four others; a pack of 3 GB; 90% of the members complete, or half where stated. Three runs, as median (worst). Times are seconds from the command, or from the scheduled time.

| Step | Members have it: p50 / p99 / last | Dashboard has all | Limit | Fullest window | Servers' memory, GB | Their CPU s | Lost registrations |
|---|---|---|---|---|---|---|---|
| Join, arriving over 50 s | 32 / 63 / 64 (71) | 67 (73) | 50 | 97.3% | 3.4 | 266 | 0 |
| Takedown | 6.0 / 13.4 / 14.1 (14.4) | 21 (21) | 9 | 97.5% | 3.9 | 80 | 0 |
| Takedown at a set time | They have it 13 s ahead | 20 (22) | 5 + 7 | 97.9% | 5.4 | 124 | **377 (691)** |
| Release by command, half trading | 5.9 / 11.7 / 12.7 (12.9) | 16 (16) | 3.4 | 96.6% | 3.9 | 67 | 0 |
| Deadline, at which 60,000 report | | 7 (8); 60,000 on time, none unknown | 2 | 96.3% | 4.0 | 109 | 0 |
| Ceremony: first piece and five introductions for 60,000 connected viewers | 11.4 / 19.7 / 20.4 (21.2) | 23 (24) | 10 | 97.7% | 5.4 | 246 | 0 |

Windows and memory are the worst of the three. CPU seconds include the step's wait and the 10 s after it. The limits are calculated: the step's bytes, to members and between servers, at the 80% of the budget that separate coordinators may borrow.
The ceremony's is that of its notices, which take 15%.

These had one run each, on four cores that the generators and other tests shared:

| Step | Members have it: p50 / p99 / last | Limit | Fullest window | Servers' memory, GB | Lost registrations |
|---|---|---|---|---|---|
| Correction of 88 kB to a pack of 24 GB, before the last two changes below | 448 / 843 / 854 | 553, or 738 beside the quarter for pieces | 97.7% | 5.3 | 3 |
| The same for 15,000 with ten packs, one `pollen serve` at 2.5 MB/s, with those changes | 533 / 999 / 1,010 | The same | 95.2% | 0.89; 0.61 after the join | 946, while another run saturated the cores |
| SIGTERM to all twelve servers, which take up to 31 s to stop; until registered again | 94 / 187 / 194; other tests slowed the last 10% | 20 for the closes, and 35 for the handshakes | 95.1% | 3.5 | All, once |
| SIGKILL to all three servers of 30,000 members at 5 MB/s | 18 / 36 / 36 | 35 | 98.0% | 0.77 | All, once |

**The runbook's 8 GB.** One `pollen serve` with ten packs takes 41 kB for each member, and 59 kB at its peak in a correction. That extrapolates to 4.9 and 7.1 GB. 60,000 viewers add 1.5 to 2 GB, so a ceremony with ten packs is near the limit, and was not run.

**An ordinary week**, one run on the shared cores: ten packs, 120,000 members of which 92% complete, 5,000 unused invitations, ten coordinators and an origin, all but the first with only their keys, and two dashboards.
The first server is restarted, the second is killed, and then all packs have their deadline. Both dashboards gave each pack exactly 110,400 on time and **none unknown**, the last of the 20 after 38 s.
The servers took up to 6.6 GB together, and at most 77% of the budget, with idle origins. At the deadline 3,987 members lost their registration. A new link to a dashboard costs 3.3 kB for each member, so each restart of one took 400 MB.

## Where the time goes

- **A correction** is bound by the budget. Once the first requests were answered, 151 patches left each second, which is the three quarters that they get beside pieces. The last members are last in the order of their requests.
  A member trades nothing of that pack until its turn. Members may not pass a patch on, because it has files of the pack.
- **Every other step is bound by the four cores**, which are 60% to 86% busy over a step with its idle end. Garbage collection at `GOGC=25` takes a fifth of a coordinator, decoding another, and no function of Pollen's own has over 7%.
  An open dashboard's summaries take a quarter of its coordinator.
- **The tail of a push** is the trading members. Their coordinator first leaves them 3 s and the confirmation period to hear it from partners, which emulated members lack.
- **At a set time**, 108,000 reports and signatures arrive within 5 s. Some requests then wait for over 8 s, and those members register again.

## What each change gains

| Change | Before | After |
|---|---|---|
| [No copy of the pack's record](bugs/patch-request-copies-the-pack-record.md) for each request, with separate dial limits in the generator | 4,311 patches in 4 minutes, and none in the last | 151 a second |
| [No second verification of fresh receipts](bugs/receipts-block-the-dashboard.md) | A takedown at a set time is confirmed after 54 s, and 3,844 lose their registration | 20 s and 377. This run also had its own cores, and members that check their clock every 5 s, so the gain is not this change's alone. Verification was 46% of the dashboard's process |
| [Links outlast a stall](bugs/short-stall-resets-a-server-link.md) | Up to five resets in a run | Not counted on the same cores; two in the overloaded ceremony below |
| [An abandoned registration](bugs/abandoned-registration-hides-a-member.md) | 5 to 20 connected members shown offline | None in any later run |
| Half-open requests are listed only if the namespace has repeated a SYN-ACK or sent a cookie | 22% of a server with 1,000 members | Absent from the profile. A server on the internet has such repetitions in most seconds, and gains little |
| [Room for a killed coordinator's resets](bugs/killed-coordinator-exceeds-budget.md) | 102.1% | 98.8% |
| [First requests are spread](bugs/patch-requests-end-registrations.md) | 400 real members at 17 B/s: 257 online after 170 s, all corrected after 437 s | All online, 308 s |
| A later turn while 1,024 wait for their patch | A quarter of all members waited on a connection, 30,000 | About 1,000 of 15,000 |

## Wrong guesses and failures

- **The first run collapsed in the generator**, at 9,800 registrations. With one source address, the kernel's search for a free port took two fifths of its time, and its own delays expired the handshakes' timeouts.
  Each member now has an address, and a generator limits its concurrent handshakes. One limit for all kinds of dial then kept returning members from their patch.
- **A ceremony on shared cores lost 51,000 registrations**, and so did members of an unrelated run on those cores. With four cores for the servers alone it lost none. So the runbook's four cores have little to spare at that moment.
- **Ten processes of `pollen serve`** seemed closest to the runbook, but each keeps a dashboard's record of all members.
- **A schedule at the 70% that patches get beside pieces** would need no later turns, but would make every correction 28% longer once the first copy is done.

## What stands in the way

- **Packs get 95% of the budget** while 120,000 are connected. A kill makes the kernel send 66 bytes on each connection, 4% of a window, at an instant that no process chooses. Only `TCP_REPAIR`, which needs `CAP_NET_ADMIN` and a running process, closes silently.
  The promise was kept, at 3% of the first copy's time.
- **Answers wait behind receipts** on one connection and in one run queue. Spreading the reports that a set time causes over more than 5 s would end those losses, and delay the confirmations as much. Not built.
- **A dashboard that has lost its state** verifies two signatures for each pack of each member under its mutex: by calculation 5 minutes with ten packs. A cache of credentials would halve that.
- Not run: links with delay or loss, a programme that viewers play, and one `pollen serve` with 120,000 connections. A coordinator pushes at most 4,000 documents a second, so that one needs 30 s for a takedown or a key.

# Members behind NAT

Members behind symmetric NAT were restricted when this was measured. [Port searches](port-search.md) came later.

## Who gets the public members' upload

The first real run of `nat-200` classified all 200 members correctly and almost every punch worked, yet only 4 of the 30 members behind symmetric NAT finished. The cause is conservation. They need 30 packs, the 40 public members upload 40 in total, and only about half of that reached them. Introductions favoured them, but punchable members dialled public ones too, and the public members finished and left.

Introductions cannot control bytes, so public members now keep a quota. Simulated `nat-200`, seeds 1-4. The last column has 3% symmetric members instead of 15%.

| Reserved share | Complete | Origin copies | Stretch p90 | Stretch p90 at 3% |
|---|---|---|---|---|
| None | 95.5-100% | 1.72-3.92 | 1.75-2.29 | 1.30-1.57 |
| 1.3 × restricted ÷ public members | 100% | 1.28-1.44 | 1.98-3.30 | 1.72-2.26 |
| 1.1 × scarcity in missing bytes | 100% | 1.09-1.16 | 1.88-2.67 | 1.57-1.83 |
| 2 × (scarcity − 0.2) | 100% | 1.08-1.17 | 2.21-3.30 | 1.30-1.57 |
| **2 × (scarcity − 0.4)** | 100% | 1.10-1.38 | 1.61-2.15 | 1.30-1.57 |
| 4 × (scarcity − 0.6) | 100% | 1.25-1.55 | 1.68-1.98 | 1.30-1.57 |

Counting members was the first choice, and wrong twice. It slowed public members when there was plenty to go round. And once the fast restricted members had finished, the count fell although the slow ones still lacked most of the pack: the real run completed, but at 2.21 origin copies. With missing bytes it took 1.38 and 1.42.

No variant reaches a stretch p90 of 1.4. Fast public members must stay until slow restricted ones finish, or the origin must pay. Completion and origin bytes were put first.

### The quota did not reach the members

Real runs stayed worse than simulated ones: `nat-200-coordinators-down` completed 95.5% at 3.7 copies. In the traces of a smaller run, the public members never waited. The share travelled with introductions. A public member asks for its first ones at once, while every member behind NAT still waits 600 ms for a dial-back, so the answer was 0. Other members then kept its partner set full, and it rarely asked again. The coordinator now answers a report with the share when it has changed.

Real processes, one run each, with the pack and the links scaled down:

| Swarm | Share sent | Complete | Origin copies | Stretch p90 |
|---|---|---|---|---|
| 100 members, outage | With introductions | 98% | 4.01 | 3.32 |
| The same | After reports | 100% | 1.16 | 1.85 |
| 100 members, no outage | With introductions | 100% | 2.29 | 2.61 |
| 200 members, outage | After reports | 100% | 1.47 | 2.19 |
| 200 members, no outage | After reports | 100% | 1.52 | 2.41 |

The last two include the probe fix below. In them, p90 was 1.35 to 1.42 for the members behind either kind of NAT, and 2.5 and 3.1 for the public ones.

### What the trade rule allows

At any time, what restricted members still lack can come only from what public members still lack, or from the origin. With every member at its link rate, the largest difference is a lower bound on the origin's extra copies.

Seed 1 of `nat-200` has nine restricted members at 5 Mbit/s and three public ones. Its bound is 3.0 copies, and still 1.1 if every public member waits until a stretch of 1.4. Seeds 9 and 12 have 0.5 and 1.0 without waiting. The other nine of the first twelve, and all twelve with 2,000 members, have 0. The 16 members at 200 Mbit/s exceed 1.4 without any NAT, so p90 allows only four more to do so.

On seed 1 both targets therefore need a nearly perfect plan, in which at most four members do the long waiting. On the other seeds the rule forces no waiting, and their simulated p90 of 1.5 and more is the policy's doing.

### Shorter waits, not adopted

Simulated prototypes, mean of seeds 1-12, with the worst seed's copies in brackets.

| Policy | Stretch p90 | Origin copies | p90 with the outage | Copies with the outage |
|---|---|---|---|---|
| **One share for all public members** | 1.79 | 1.20 (1.35) | 1.83 | 1.31 (1.59) |
| Ignore it once the own stretch would exceed 1.5 | 1.71 | 1.26 (2.16) | 1.72 | 1.52 (2.83) |
| The same at 2 | 1.77 | 1.18 (1.39) | 1.82 | 1.53 (2.72) |
| Ignore it below 40% of the link rate | 1.73 | 1.27 (1.66) | 1.76 | 1.47 (2.46) |
| Reserve 1.05 × the need, from the latest finishers first | 1.69 | 1.18 (1.43) | 1.71 | 1.41 (2.55) |
| The same with 1.2 × | 2.36 | 1.19 (1.66) | 2.74 | 1.32 (1.57) |

Each gains at most 0.12 and lets the worst outage cost about one more copy.

## The rate probe behind a router

Members behind NAT were measured at 1.5-3.7 Mbit/s on links of 5, and at 30-35 on links of 20. The probe lasts seven round trips, and its round trip included their wait for the dial-back. In 600 ms slow start overflows the router's queue. Public lab members hid this, probably because their queue is local and pushes back on the socket.

| Change, 60 real members | No delay | 30 ms round trips |
|---|---|---|
| Measure between the ends of batches only | No gain | 10 Mbit/s read as 13-18 |
| Take the round trip from the TLS handshake | 58 in the right class | 10 and 20 read as half |
| Also stop at the first retransmission gap, on the same recorded arrivals | All in the right class | All in the right class; 200 reads as 102-141 |

## TCP or QUIC through a NAT

QUIC alone was the plan. On loopback it moves 355 MB/s with 49 allocations per block; TCP moves 1,058 MB/s with none. In the swarm, 59% of the profile was in the kernel, led by task switches.

On Linux a member already dials from its listening port, so a TCP simultaneous open needed about 50 lines. Real `nat-200` fell from 59 to 38 CPU s per GB. That is one run each on a saturated machine, with other changes in between. Both paths stay; `nat.random_tcp_ports` selects QUIC in the lab.

### Both members connect at once

The test with six members behind kernel NAT failed once, at 3.4 origin copies. Repeating it showed that most runs were slow and only the worst exceeded the test's limit. Runs without NAT and with the QUIC punch were not slow.

When two members connect to each other at once, their dials meet as two TLS clients and fail. Their answers then meet as two TLS servers. The 400 ms timeout covered only the TCP dial, so both waited 5 s for a ClientHello and never started the QUIC punch. Both then waited the same 4 s, and later 16 s, so the next attempts were simultaneous too.

96 real runs each, 32 at a time. Seconds are each run's p90.

| Change | Failed punches | Duplicate sessions ended | Origin copies, median / worst | Seconds, median / worst |
|---|---|---|---|---|
| None | 1,286 | 412 | 1.66 / 3.49 | 13.2 / 34.5 |
| The timeout runs until the ClientHello arrives | 0 | 1,014 | 1.09 / 1.16 | 8.4 / 9.0 |
| **Also, the higher member becomes the server when two ClientHellos cross** | 0 | 0 | 1.09 / 1.11 | 8.4 / 8.7 |

The first change seemed enough, but it put these pairs on QUIC after a failed TCP connection. The test of an address change then failed twice in 19 loaded runs, probably because the router held a stale mapping for both protocols. With 30 ms round trips, none of the three builds stalled in 24 runs.

Not built: the higher member cancels its own attempt when it is signalled. That attempt is the only one that works if it has just changed its address.

## Port mapping library

`libp2p/go-nat` 0.2.0 ignores the port that a NAT-PMP gateway assigns, never deletes that mapping, and links a packet decoder. Pollen uses the two libraries below it directly.

## Recovery

A jump of the wall clock may be a suspend or a correction, and closing every connection on a correction would cost live chunks. So all checks run only while partners are silent.

One run needed 10.4 s after a change of the device's address. Closed sockets that keep retransmitting can block the address pair of a redial, so they are now reset; later runs took 2.6 to 4.4 s. After a change of the public address they took 2.1 to 8.3 s, and once 10.8 s.

The first guess for that one, a failed punch, was a symptom. Five of 20 real members with 256 KiB pieces had their public address changed, 10 s apart:

| Change | Seconds until the next block |
|---|---|
| None | 2.0, 7.6, 8.5, 12.3, 16.2 |
| No redial backoff, 7 s here, after a change of the local network | 4.9, 5.0, 5.7, 6.4, 7.8 |
| Also close all connections when registration reveals the new address | 2.9, 3.5, 4.2, 4.4, 4.7 |

The coordinator answers a packet from the new address with a reset. The member then registered again before the monitor's check, which found nothing changed. Its dead connections stayed open until they stalled, and signals for punches were sent into them.

### Stale mappings after a new device address

Keeping crossed dials on TCP made the test of a suspend with an address change fail more often, not less. The member reached only public partners afterwards. The explanations below follow from the logs and from how Linux assigns ports; the routers' tables were not inspected.

| Change, cumulative | Loaded runs without a former partner after 30 s |
|---|---|
| None | 11 of 32 |
| Send no datagram until the TCP punch has timed out | 2 of 48 |
| Send the first address probe to the coordinator, and do not count the member's own pause as a partner's stall | 0 of 120 |

Every punch had opened a UDP mapping, and the partner's retries kept it alive, so the old address occupied the port for both protocols. In the two remaining failures the member was classified as restricted: a stale mapping towards the coordinator gave it another port there than at the origin. The last two changes were not measured apart.

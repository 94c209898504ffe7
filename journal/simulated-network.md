# The simulated network

## Problem

Everything above `transport` could be tested only on real sockets in real time, so no test combined a crash of the feed
with a restart of an origin, or a NAT with a partition. Whole nodes had to run under `testing/synctest`.

## Where the seam is

| Option | For | Against |
|---|---|---|
| An interface for `transport.Endpoint` | No TLS, so cheaper | Leaves out the pacer, the budget's socket counters, NAT traversal and the handshake limits |
| An interface for sockets (chosen) | Four methods; all of `transport` and QUIC run unchanged | Pays for encryption |

Only the second was built. A real socket is still a `*net.TCPConn` or `*net.UDPConn`, so the raw system calls and
QUIC's batching are as before.

## How TCP is modelled

A pipe with a computed delay needs a rule for each of: a reset after a reboot, a simultaneous open through two NATs,
keepalives that stop while output is pending, retransmissions in the budget. With packets those follow from a small TCP,
so only that was built. Two shortcuts keep it cheap. Up to 16 packets are one event, except the first of each write, whose
arrival the pacer measures. Sender and receiver share a flag for each segment in place of SACK blocks, which is exact
because paths do not reorder.

| Check, in simulation, 40 ms round trip | Result |
|---|---|
| Payload over the link rate, 5 Mbit/s | 0.954; headers allow 0.956 |
| Rate over the square-root law at 0.5, 1 and 3% loss | 1.03, 0.99, 0.88 |
| The pacer's estimate over the link rate, TCP and QUIC | 0.93, 0.92 |

`synctest` does not advance its clock while a goroutine waits for a mutex, so the two locks that `Send` holds while it
blocks became channels.

## What the live and NAT histories found

About 1,700 live and 1,200 NAT histories, with fixes made in between. A live one takes about 3 s of CPU time.

| Fault | Cause | Fix |
|---|---|---|
| Segments had no outcome at any viewer, in about 5% of histories | An origin described the previous epoch from what had reached it | The feed saves and states the segments of its earlier runs |
| Viewers got nothing more from the origin | After a clock jump it awaited receipts for pieces that it had not sent | It counts such an assignment as acknowledged |
| A segment played 0.7 s late | The viewer joined after the feed's clock had paused, and had no earlier sample | Replies state the time of the last pause |
| A minute of the stream was missed | A waiting viewer did not notice that its origin had lost power | The stream's announcement brings the probe forward |
| Segments had no outcome after a restart | A step of the wall clock made the saved counts look old | The stream must confirm their age |
| Punchable members stayed restricted | One server was down while they registered | A route that rests on a missing answer is discovered again |
| A lone device stopped as replaced | Unlinked coordinators ordered its processes by clocks that disagreed | It recognizes its predecessor's ledger position. Without one the fault remains |

Rejected: numbering segments continuously across epochs, which changes the stored chunk header; and adding a wall
clock's gain to the stream clock, with which one time correction on the feed would cost every viewer up to three segments.

## Wrong guesses

- The first player stopped with the member's cancellation, and so saw one segment fewer than the member counted. The
  real HTTP server outlives `Run`, and now the player does too.
- Every viewer was expected to recover. One rollback can exhaust all pairs of a member in a swarm of six, because a live
  piece is one block and two are usually in flight. That is the price of the pair bound, so such members are exempt.
- A refused member is dialled again every 1 to 2 s for as long as the refusal lasts (unverified ledgers, a recent stall):
  about 300 such sessions ended in one history of eight members. The dial rate bounds it, and it is not fixed.

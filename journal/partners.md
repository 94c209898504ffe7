# Partners, timers and the end of a download

## Roofline

With a 1,500-byte MTU, headers, acknowledgements, TLS and proofs leave about 94% of an uplink for payload, so stretch
cannot go below 1.065. In lab-200 the 90th percentile falls among the 50 Mbit/s members, whose bound is 15.4 s. They need
16.3 s on the wire, and the target of 1.25 leaves 2.9 s for start-up and for the last pieces.

Traces from a quiet machine showed every class from 5 to 50 Mbit/s at 93-95% from the second second on. The 50 Mbit/s
members held 99% at 17.5 s and then waited 3-5 s. So the loss was all at the end.

## Changes

Real processes, quiet 32-core machine, the first 24-28 s of lab-200, three runs each, alternating.

| Change | 50 Mbit/s p50 | 50 Mbit/s p90 | 200 Mbit/s p50 | Origin copies so far |
|---|---|---|---|---|
| Before | 1.17, 1.36, 1.46 | 1.33, 1.46, 1.58 | 2.65, 2.66, 2.68 | 1.21-1.27 |
| Serve faster partners first | 1.30, 1.34, 1.40 | 1.45, 1.59, 1.61 | 2.36, 2.40, 2.45 | 1.25-1.26 |
| The same, measured again | 1.27, 1.30, 1.56 | 1.46, 1.50, over 1.56 | 2.42, 2.45, 2.59 | 1.25-1.26 |
| And survey again when a member leaves | 1.19, 1.21, 1.35 | 1.37, 1.38, 1.45 | 2.23, 2.40, 2.42 | 1.21-1.22 |

**Wrong guess:** that the last pieces were stuck with slow members. Serving faster partners first was built for that, and
it helped only the 200 Mbit/s class. Tracing each late piece back showed the opposite: all had been dealt to the
200 Mbit/s class, whose 16 members passed them among themselves, completed and left. `origin-dealing.md` continues from
there.

## Round trips

With 50 ms round trips the same code filled only 45-50% of a 50 Mbit/s link. The lab's kernel defaults to BBR, which paces
each connection at its recent rate. Each half of a swap waits for the other, so neither side's estimate grows, and the
data that BBR holds back also looked like a router queue to the pacer. Uplink use of the 50 Mbit/s class from 4 to 12 s,
100 members, one run each; the host stole CPU during the first four rows:

| Variant | BBR | Reno |
|---|---|---|
| As it was | 48% | 89% |
| Pacer off | 63% | 73% |
| Pacer ignores writes that wait in their own socket | 64% | 84% |
| That, and 3 more open swaps per pair | 66% | 92% |
| That, and about twice the partners | 94% | 91% |

Sockets now select CUBIC or Reno where the default is BBR. Ignoring held-back writes gained nothing without BBR and was
dropped. One more open swap and a third more partners were kept for a while, and then measured without added delay: the
50 Mbit/s class's p90 was 1.25, 1.28 and 1.35 with them and 1.20, 1.21 and 1.26 without, so they were removed.

With 200 members the lab's delay line appears to be the limit. With 8 queues the swarm's links were 50-75% full, against
about 90% with 100 members. With 24 queues they were about 90% full in one run and 55-70% in two.

[loss-and-distance.md](loss-and-distance.md) continues from here.

## Slow links

With links scaled to 4% (200 kbit/s to 8 Mbit/s), a 3 MB pack and 120 members, on a busy machine, one run each:

| Change | Sessions ended as stalled | Slowest class's share from the origin | 2 Mbit/s p50 | 8 Mbit/s p50 |
|---|---|---|---|---|
| Before | not counted | 19% | 1.75 | 6.8 |
| Limit on promised and unsent pieces | 908 | 6% | 1.81 | 6.4 |
| And a stall timeout that follows the partner's rate, and a rate probe | 231 | 6% | 1.58 | 4.0 |

A slow member had promised two pieces to each of 16 partners: 20 s of upload. Its partners dropped it as stalled after 3 s,
each with a half-finished swap, and it then drew on the origin.

## Timers

Fixed timers cannot serve both a 16-second and a 36-hour job. Scaling them in proportion gives the short job a rotation of
0.1 s, less than a handshake. They now follow the square root of the job's duration: 2 s for 16 s, 70 s for 5 hours.

Two defaults were wrong. An unknown upload rate was first taken to be the origin's budget, which gave slow members
millisecond timers and a storm of reconnections; it is now 1 MB/s, or twice the rate achieved. And the idle live market's
one-second round interval delayed every member's first swap by a second.

## Starved before trying

On 100 machines each member took 4.3 pieces from the origin, against 1.06 in simulation. A member looked starved from its
start until its first swap. It now tries for one rotation, at most 10 s, after its first piece. In the slow-link scenario
above (60 s, one run each, side by side) the origin sent 4.9 copies instead of 8.0. The 2 Mbit/s class, whose whole job is
12 s there, had been living partly on those gifts: its median stretch rose from 1.40 to 1.49.

## Slow links, second pass

The 100-machine rehearsal had a stretch p90 of 1.73, and the class that missed by most was not a fast one: 350 kbit/s, with
1.67. Its members ran at 70% of their link in mid-download, and 60% of their requests were declined.

Real processes: `rehearsal-pack` with 500 members arriving over 100 s and one coordinator, one run each, four at a time on
10 cores. Members that crashed are left out. Cells are the mean and p90 of stretch. From the row marked \*, the first 15 and
last 20 s of arrivals are left out of the 1.75 Mbit/s class, which moved the earlier rows by at most 0.08. Those runs
also stop at 150 s, before the last third of the slower class has finished.

| Change | 350 kbit/s | 1.75 Mbit/s | Requests for 184 pieces, 350 kbit/s | CPU s/GB |
|---|---|---|---|---|
| None (600 members over 120 s) | 1.46 / 1.66 | 1.51 / 1.77 | 464 | 204 |
| A: deferred announcements | 1.38 / 1.57 | 1.52 / 1.87 | 456 | 152 |
| A backlog limit of 8 instead of 4 | 1.32 / 1.41 | 1.58 / 1.93 | 377 | 179 |
| Twice the limit for answers | 1.30 / 1.37 | 1.81 / 2.33 | 210 | 171 |
| A, B: 1.5 times the limit for answers, and no request to a partner whose claimed rate is too low for the time left | 1.26 / 1.34 | 1.70 / 2.01 | 215 | 162 |
| \* A, B, a leaf of 16, C: the endgame by measured delivery times | 1.23 / 1.28 | 1.56 / 1.85 | 222 | 152 |
| The same, with a margin of 2 in C, and slow partners leave vacancies | 1.24 / 1.29 | 1.44 / 1.67 | 231 | 156 |
| The same, with D instead of those vacancies: a new member dials every vacancy | 1.23 / 1.29 | 1.39 / 1.59 | 219 | 151 |
| And E: the probe fixed | 1.22 / 1.27 | 1.40 / 1.62 | 220 | 155 |
| The same with a margin of 4 | 1.23 / 1.29 | 1.44 / 1.66 | 221 | 155 |
| A to E with the usual leaf | 1.23 / 1.29 | 1.49 / 1.69 | 218 | 156 |

- Every member filled its backlog with its own requests and so declined everybody else's. Room for answers halves the
  requests, but slow members then accept swaps that they deliver late, which is why B needs C.
- A margin of 4 was better for the 7 Mbit/s class (3.44 against 4.06) and about the same for the others. It is 3.
- The probe had stopped inside the shaper's burst. It read 0.89 to 6.8 times the rate of the slowest class, and now 0.75 to
  1.14. Stretch hardly moved, but sessions that ended as stalled fell from 1,033 to 406.
- The smaller leaf helps only while a class has fewer members than the leaf, and costs origin bytes
  ([matching.md](matching.md)), so it was not kept. Nor were the vacancies, which gained nothing beside D.

With A to E, 12,000 members on 100 machines had a p90 of 1.44. In the first 32 s of lab-200, three alternating runs on a
quiet machine, the 50 Mbit/s class's p90 went from 1.26, 1.22 and 1.24 to 1.23, 1.25 and 1.22, and CPU from 27.4, 25.0 and
24.5 s/GB to 24.0, 22.2 and 21.0.

## Not done

- Pieces of an interrupted swap are released at once and may be fetched elsewhere. If the pair meets again it still
  settles, so a crash costs about 17 duplicate pieces. Skipping them would need one side to believe the other about what
  it had started. For the festival that is 0.01% of the pack. They were [later made the last choice](bugs/stragglers-after-crashes.md).
- No piece is requested from two partners at the end. The second swap could be agreed after the piece has arrived, which
  the trade rule forbids.

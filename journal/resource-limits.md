# Resource limits

## Problem

- One member with 58 connections, each with an unfinished 4 MiB frame, exhausted a server's 512 MiB.
- A socket took a handshake slot before its first byte and kept it for 20 s. 64 silent sockets closed a member to everybody, and 2,048 a server.
- By reading quic-go's server: it starts a handshake for every valid Initial packet, with no limit. The limit in `Accept` came after that.

## Options

| Option | Result |
|---|---|
| A short deadline for the first byte | Not built. One byte, or a replayed ClientHello, passes it, and each slot is still blocked for the deadline |
| A quota for each address | Not built. It must admit a carrier's NAT and the lab, so it cannot be much smaller than the whole table |
| Evict the oldest handshake when the table is full | Not built. When 120,000 members return at once, the oldest are those whose reply the budget has just paid for |
| Evict only sockets that wait for the remote node, from the source that has the most; let those that wait for this node pause `accept` | Chosen |
| Limit a frame's size by the session's state | Not built. Every session needs its own rule, and a member can send a valid first message |
| One pool for all large frames, with the same eviction by member | Chosen |
| QUIC Retry and a rate for each address | Not built. Nobody dials QUIC without a hole punch, so the expected addresses are known, and all others are refused |

Eviction has no minimum age, because an attacker could use one to pause `accept`. Instead replies are limited to twice the pool's size a second, so distinct sources get at least 500 ms each.

## Measurements

Real processes on loopback of one 32-core machine with a load average of 40 to 180, under `prlimit --data` of 512 MiB. One run each. Stalled sockets: 9,000 to each port of `serve` and 1,500 to a member, from one address.

| Input | Pool size, input limit | Peak memory of `serve`, of the member |
|---|---|---|
| 150 to 300 connections of one member with unfinished 4 MiB frames | 4,096, 8 KiB | 87 MiB, 41 MiB |
| Most of a record | 4,096, 8 KiB | `serve` died |
| ClientHello and most of another record | 4,096, 8 KiB | `serve` died |
| The same | 2,048, 4 KiB | `serve` died |
| The same, built without cgo like a release | 2,048, 4 KiB | 180 MiB, 24 MiB |
| Silent, without cgo | 2,048, 4 KiB | 68 MiB, 19 MiB |

My wrong guess was that the pools had filled the 512 MiB, so I halved them. The difference was cgo, probably because the stack of each of about 40 threads then counts as data. The smaller pools stayed: a stalled handshake still costs about 40 kB.

A handshake right after the last stalled socket took 0.05-0.40 s from another address. From the same address it took 5 ms after silent sockets. After ClientHello messages it took 1.3 s at the member and 2.05 s at the server, which is the pool's size divided by the rate of one source.

Honest overload: `scripts/load-test.sh` with 15,000 members from four addresses in 3 s, the server on two shared cores, three alternating runs. Every run served as many members before as after.

| Server | Handshake p99 before, s | After | CPU seconds before | After |
|---|---|---|---|---|
| Coordinator | 7.1, 5.4, 5.0 | 8.1, 5.9, 7.0 | 12.1, 11.5, 10.7 | 12.6, 12.0, 13.0 |
| Origin | 5.9, 5.4, 4.4 | 5.2, 2.2, 8.3 | 24.7, 25.4, 25.6 | 25.0, 25.0, 25.7 |

So the coordinator pays 4-22% more CPU time in such a burst, on a noisy machine. Two more origin runs, with arrivals over 3 s and 1 s, counted no eviction.

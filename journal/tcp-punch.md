# TCP hole punching without UDP

## Problem

A member without UDP was restricted: it reached only public members, and each needs the whole upload of one. With 30% of them and 15% public members,
none finished. Yet most of their routers keep TCP source ports, and [the TCP punch](portable-transport.md) already worked between members that also had UDP.

## Design

| Choice | Alternative | Why |
|---|---|---|
| A class, `TCPOnly` | A flag on `Restricted` | The upload quota counts restricted members. With a flag, public members would wait for members that no longer need them |
| Both sides are TLS clients, and the signalled one names its dial a reverse dial | The signalled side is the TLS server, as in the punch with a QUIC fallback | After a reset the dialler has no socket for a moment, so the other SYN reaches its listener, and two servers would wait for each other. Two clients are resolved by the existing rule for crossed dials |
| Both dial for the whole attempt, and again after a reset | One dial of 400 ms | There is no fallback to hurry towards. A repeated SYN reuses its router entry, so an attempt costs each side one |
| The coordinator's view of the source port is the only evidence | Also accept a NAT that changes the port, but keeps it for all destinations | That needs a second observer over TCP. The only other server is the origin, whose address pair the member's session already occupies. Not built; such members stay restricted |
| Six failures without any success make a member restricted | Trust the port | A firewall that allows only the coordinator's port looks the same to the coordinator, and such a member needs the quota |

## Result

`without-udp-60`, real processes behind the kernel's NAT on four busy cores, seed 1, one run each, before matched rescue existed:

| Build | Complete | Stretch p50 / p90 | Origin copies |
|---|---|---|---|
| Before | 70% | 1.53 / never | 3.22 |
| With the punch | 100% | 1.15 / 1.39 | 1.12 |

With routers that also change TCP ports no punch is possible. Matched rescue then completed all of seed 2, from 13.6 copies and with a stretch p90 of 4.2.

In the simulated network, crossed attempts at 41 offsets within 100 ms each give exactly one connection. The Windows and macOS stacks have not run a simultaneous open.

`nat.punching = false` only dropped UDP, which now left TCP punches. It also changes TCP ports, so that it keeps its meaning.

# Small MTUs, stalled transports and NAT64

## Problem

Three homes got pieces from the origin and traded nothing in 40 s, each with four real members behind NAT.

| Network | Cause | Change | First megabyte sent, from the script's start |
|---|---|---|---|
| A tunnel with an MTU of 1,280 | quic-go starts with 1,280 bytes of payload. It falls back only if the first write fails, and the batching writer hides that | Start with 1,200 | 8 s |
| An MTU of 1,400 without ICMP | Linux probes no TCP path by default | Below | 9 s |
| Only IPv6, behind NAT64 | Partners have only IPv4 addresses | Translate at the sockets | 7 s |

## A path that drops large packets

| Option | Verdict |
|---|---|
| Always announce small segments | 1% more headers for everybody (calculated), which is all that the stretch may lose |
| Probe with full datagrams to a server | Needs UDP, and the answer is paid egress. It also tests the wrong path, as below |
| Read unacknowledged bytes from the system | Shows only the sender's direction, and differs by platform |
| **A close that is not answered** | A FIN waits behind the lost segment in either direction, so the existing linger is a portable test, for QUIC too |

A dead partner looks the same. So a connection that has carried data both ways never counts, and a wrong verdict costs 1% of headers, or QUIC's CPU time with one partner, for ten minutes.

Three wrong guesses followed, each shown by real processes:

1. **That reacting to a stall is enough.** The member switched at once, but its three partners had seen it stall in a swap, and refused it for minutes. The path must fail before the first swap. The ClientHello to the coordinator was therefore padded, which costs only ingress.
2. **That the path to the coordinator is typical.** That server announced a small segment size itself, so the padded hello passed. Handshakes between members are now padded too.
3. **That one direction is enough.** With only the downlink affected, the member's own hello passed, and the pair refused each other again. The answering member now pads its certificate. The origin also reset such a session after 15 s, before any timeout of the member, so an early reset by a server counts as a stall.

One of 160 histories behind filters then failed: after a restart, a member dialled the origin before the coordinator had revealed the stall, and its upload for matched rescue hung for good. Every ClientHello of a member is now padded, and output to a server has a limit too.

Padding costs 2.2 kB for each connection between members. A stalled handshake kept the pair's only address pair busy with retransmissions, so it now ends with a reset.

## NAT64

The alternative was a route with an IPv6 address and a prefix, and rules for who reaches it. Translating just above the sockets leaves every other part, the coordinator included, with an IPv4 member
behind NAT, so punches and port searches need no change. The prefix could also be inferred from a server's two addresses, but not if the invitation has an IPv4 literal. The lookup of
`ipv4only.arpa` happens only on a device without an IPv4 route.

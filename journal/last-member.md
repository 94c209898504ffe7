# The last member's rate under packet loss

## Problem

A member that the origin served alone, at a 40 ms round trip and 0.3% loss, got 6 Mbit/s of a budget of 160. The budget allows
149 Mbit/s of payload: the bucket refills at 98%, and headers take 4.4%.

The cause was that every socket, a server's too, avoided BBR, which suits swaps ([partners.md](partners.md)). For a loss-based
congestion control, 1.22 × 1,448 bytes ÷ (40 ms × √0.003) is 6.4 Mbit/s.

## Measurements

Real processes, one run each. The lab ran `scenarios/last-member.toml` on cores that other work shared. For rescue alone, a
build without availability samples was used.

| Server's sockets | Where | Loss | First copy, Mbit/s | Rescue, Mbit/s |
|---|---|---|---|---|
| Cubic | lab, one member | 0.3% | 6 | |
| BBR | lab | 1% | about 145 | about 105 |
| BBR | two four-core machines | 0.3% | 148 | 148 |
| BBR | two four-core machines | 1% | 147 | 146 |

The rescue figures leave out the first 10 s, in which a member that returns alone waits for its starvation timeout.

## Options

| Option | Result |
|---|---|
| BBR for every connection of a server | `lab-200`, which has no delay, on one saturated eight-core machine: stretch p90 3.40 and 3.73 for two seeds, against 2.91 and 2.79 with Cubic |
| BBR from a round trip of 2 ms | Chosen. Whether BBR also costs something on longer paths without loss was not measured |
| Several connections for each member | It would take 25 at 0.3% loss, each a router entry and a handshake |
| Switching after losses, as members do | Not tried |
| Renewing a rescue demand in the middle of its batch | Written, never measured, and removed: on quiet machines rescue already runs within 2% of the limit |

The wrong guess was that the dips of rescue in the lab came from the round trip between two batches. They did not appear on
quiet machines.

An unprivileged process may select BBR only where the administrator allows it. The packaged services do that before they
start, and any other origin logs the remedy.

# Meeting without a coordinator

## Problem

With the coordinator down and the origin up, 40-58% of 40 real members completed after all had restarted, 85% of them behind NAT. When
half changed their addresses, 55% did. Two devices of one household stayed apart once both had restarted. There were four causes:

1. **A restarted member listened on a new random port**, so every saved address of it was wrong, and so was the route that it announced.
   This was the undiagnosed cause in the household. The lab hid it, because it gives members behind NAT fixed ports.
2. A member's route changed only at a registration, and after one change of address nothing watched for the next.
3. A member behind NAT was reached only through a current common partner. After a restart it has none.
4. Complete members and origins, which are the nodes that stay reachable, introduced nobody.

## Options

| Option | Outcome |
|---|---|
| Partners state the address that they see | It repairs cause 2 only, and only for a member that already has a partner |
| A whole coordinator in every origin | It needs device records, receipts and reports, and does nothing when `serve` is lost, which is the usual single server |
| Gossip links to complete members | Two members behind NAT meet only if they choose the same one, so it needs a common ranking anyway |
| **One small stand-in service in origins and public members, ranked alike by all** | Chosen. It states the address, introduces and relays signals |

These were compared by argument. Only the last was built.

A stand-in runs no tests of reachability. Those need a dial-back and two observers, and with one observer a symmetric NAT would be
classed as restricted, which is worse than keeping the saved class.

## Results

`TestMembersMeetAgainWithoutACoordinator`, 12 simulated members, of which 2 finish before the fault:

| Case | Complete before | After |
|---|---|---|
| All restart, all behind NAT | 2 | All trade on |
| All change their addresses | 1 | The same |
| All restart, the origin is down too, and the only public member is complete | 2 | The same |
| The same, and all others change their addresses | 2 | The same |

With 40 real members, all completed in five runs of the restart and in one of the change of address. A restarted member had a stand-in and its first
connections within a second. It then waits 5 s for its [unverified ledger](../docs/design/protocol.md#lost-ledgers), in which it counts as starved, and
lags for matched rescue. In a job of 80 s that cost 2.4 to 6.6 origin copies. The two devices of the household met again after each of four restarts, in 3 to 15 s;
the former build failed at the second.

Real processes, one run each, in later tests:

| Case | Result |
|---|---|
| 16 members, 14 behind NAT. Both servers are killed as the first finishes, every router changes its address, then all members are killed and half of the routers move again | 15 held every file, and the last 99.9%. They traded again within 16 s of the move |
| 40 members, with proxies, carrier NAT and no UDP among them. The coordinator is lost, and all are killed at once | 100%, but from 7.0 origin copies. After a kill, two [unverified](ledger-loss.md) members refuse each other for up to a minute, and matched rescue fills that gap |

## Cost

A client costs an origin a handshake, and then about what it costs a coordinator. Only members without partners or with room in their
address books come, at times spread as for a restarted coordinator, and one that finds the origin full stays away for as long as between two polls for the catalog.

# Proxies and port 443

## Problem

Six of 40 members behind a firewall that allows only port 443 finished 0%, even with the servers on that port. Dials ignored proxies, members listened on random ports,
and `pollen serve` could put only one of its two roles on 443.

## Design

| Choice | Alternative | Why |
|---|---|---|
| The environment's proxy is a fallback, and a stated one is mandatory | Always use the environment's, as curl does | A member behind a proxy is restricted. Many computers have the variable and a direct path too, and they traded well before. Whoever states a proxy expects nothing to bypass it |
| A coordinator on 443 accepts for the origin in its process | Give both one address | Two UDP ports are what shows a symmetric NAT. The catalog and the invitations stay unchanged, too |
| Members try a server's 443 only if a coordinator is listed there | Try it whenever a port fails | That would send handshakes to some other program's web server during each outage |
| A public member adds a listener on 443, and announces it after a dial-back | Make 443 its only port | Most Linux users may not bind it, and the port would no longer be the same for TCP and UDP punches |
| No router mapping for 443 | Map it too | It could hide the router's own page or a server in the household |
| No class for members that can use only 443 | Introduce them only to members that listen there | A member whose coordinator is on 443 cannot know that other ports are closed. A failed attempt costs 5 s, in a job of hours |

`golang.org/x/net` has the SOCKS client and the rules of `NO_PROXY`; `net/http` writes and reads CONNECT. The socket is used unwrapped after either, so the window reports and batched reads still apply.

At first every tunnel left from a free port, so each redial during an outage of the coordinators took a router entry from the partners. That tunnel now leaves from the listening port, as a direct dial does.

## Result

Real processes on a busy machine, one run each. All have 40 members, 40 MB and a budget of 4 MB/s, and matched rescue is on.

| Six members have | Complete | Their stretch, at most | Origin copies |
|---|---|---|---|
| Only port 443; the other 34 are reachable | 100% | 1.25 | 1.81 |
| Only tinyproxy with `ConnectPort 443`; the same | 100% | 1.24 | 1.48 |
| Only tinyproxy or microsocks; 12 are reachable, with crashes (`proxies-40`) | 100% | 1.49 | 1.17 |

## Replaced tests

| Former | Replacement | Why |
|---|---|---|
| `only_port_443.py`, whose proxy only counted connections | `scenarios/proxies-40.toml` for completion, and `TestMemberTradesFromAClosedNetwork` | They run real proxies |
| The third dial-back of `TestDialBackReachesOnlyTheRequester` was refused | The fourth is | Port 443 needs one |
| A forecast of 40% with 70% of members without UDP | The same with `random_tcp_ports`, and 100% without | [They punch with TCP](tcp-punch.md) |

## Review

A model that wrote none of this found the four replaced tests as strict as their predecessors. It also found [one fault](bugs/firewall-that-accepts-hides-port-443.md).
Viewers behind both kinds of proxy played every chunk and got an embargo's key, with crashes and an outage of the coordinator.

# Other screens

## Problem

A phone or television must reach the member at home, and nobody must in a café. Both networks are often 192.168.1.0/24.

## What identifies a network

| Fact | Result |
|---|---|
| The subnet, or the computer's address | The same in both |
| The Wi-Fi's name | Absent on a cable, and not unique |
| The public address | Changes at home, is shared behind a carrier's NAT, and needs a server |
| The subnet and the router's hardware address | Chosen |

Virtual routers (VRRP, HSRP, GLBP) have the same hardware address on many networks, so they count as unknown. So do a public subnet, a network without a router, and two interfaces
in one subnet whose routers differ. The address guards against accidents: somebody who knows it can imitate it, and then still needs the link's token, but not for DLNA.

The routing table is read only when a switch is turned on, because the library runs `route print` for it on Windows. Later checks read the ARP table: every second, and for each connection and
each SSDP datagram. Closing a connection after a change resets it, so that the kernel does not retransmit the film on the next network.

Windows uses `SendARP` and macOS its routing socket. Neither has run: Wine has neither `route` nor `SendARP`, so there the network is unknown and nothing is shared.

Linux reports a carrier up to a second late. The first test turned a switch on within that second and was refused, so the fixture waits for the link's state.

## Tokens

The switches were first controlled by the player's token. That token is pasted into VLC, and [must not control the member](member-http-server.md), so they now need the page's token or `screens.token`.
The live player's status included the player's own address, which another device would have received.

Each switch has a file that exists only while it is on, so turning it off needs no disk space. A change ends the old grant before it writes the new one, so every failure leaves the switch off.

Another device uses the member's own live player, so no second code path has deadlines. Its one write is the report of segments that it did not show.

## DLNA

| Part of `anacrolix/dms` 1.8.0 | Use |
|---|---|
| `dlna/dms`, the server | No: it serves a file system, and brings ffprobe and an image scaler |
| `ssdp.Server` | No: it starts a goroutine for each datagram without a limit, panics if it cannot list the addresses, sleeps through its closing, and says goodbye on whichever network the computer has joined |
| `ssdp.ReadRequest`, and the types of `upnp`, `upnpav`, `soap` and `dlna` | Yes |

goupnp, `gssdp-discover` and VLC 3 find the server from a second namespace. goupnp and VLC browse it, and VLC plays a film with its subtitles. No real television was tried. Both accepted a listing
whose objects had `xmlns=""`, which Go's encoder adds below an element with a namespace. A trace of VLC's traffic showed it, and the test now refuses it.

The server accepts subscriptions and sends no events, because a callback lets any device make the member connect to an address of its choice.

A pack can be restricted to a group while a television plays it. A check every 0.5 s let a response of 16 MB finish first, so the scope is checked before each write.

# Wire versions and dialling

## Unknown messages

An unknown frame type closed the connection, so no release could add one. I considered a bit in the type that marks a message as required. A required message is an incompatible change anyway, and the version can report that before any frame, so every unknown type is optional. Unknown frames bypass the sessions' rate limits, so the transport has one for them.

Unknown CBOR keys were already ignored, but the size limits were as low as 32 bytes, so a new field would have broken an earlier release all the same. Readers now allow 1 KiB more than writers.

## Telling a member to upgrade

| Option | Result |
|---|---|
| Interpret the TLS alert for an unknown ALPN name | Anybody on the path can send it, and it does not say which side is older |
| Accept any name and send a refusal frame | Every receive loop would have to handle it |
| A second ALPN name, under which both sides authenticate and exchange one byte | Chosen. The dial itself fails, and equal versions pay only for the longer list of names |

The member does not exit: servers are upgraded one at a time, partners of its version can still trade, and a stopped member's status has no cause.

A member of wire version 1 logged "remote error: tls: no application protocol". I looked for an error in which it prints text from the server. Those of frames, credentials and catalogs have only numbers. `crypto/x509` quotes an invalid URI, so such a member gets a certificate whose URI is the instruction. Its status still says "waiting for a coordinator".

My first version forgot the other direction: a new member printed the same alert against a server of version 1. Running both releases showed it.

## Several addresses

IPv6 was dialled only after IPv4 had timed out, so `join` took 70 s where IPv4 dropped packets, and the page's check never finished. `net.Dialer` races the two families, but follows the resolver's order and tries one family's addresses in sequence. A member that registers over IPv6 is unreachable for members without it. So package `dial` starts with IPv4, and for a registration waits 1.5 s, which covers one lost SYN. A script that sets up such a server and runs the page's check now takes 2.2 s in all (one run).

Only the TCP connections race. Racing whole handshakes would multiply a server's egress exactly when its budget delays them.

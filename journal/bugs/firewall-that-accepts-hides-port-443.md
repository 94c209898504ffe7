# A firewall that accepts every connection hid port 443

- **Found by** a model that tested the closed networks and had written none of that code, with real processes behind nftables.
- **Symptom.** The firewall passed the TCP handshake on every port, and reset or dropped the data on all but 443, as one that classifies traffic does.
  The member registered on port 443 and stayed at 0% for 100 s, with "no origin is available".
- **Cause.** A dial ends its race at the first TCP connection, so the origin's own port always won. Stalls moved only the proxy to the front.
- **Fix.** From the second stall on, a dial starts with the attempt after the one that stalled. A reset by a member's port is no stall, because members refuse
  connections too, so what has helped with a server is tried first with members.
- **Result.** Both members complete: after 19 s with resets, like the unfiltered ones, and after 59 s with drops, each of which costs a handshake's timeout.
- **Test.** `TestMemberTradesFromAClosedNetwork/port443AfterResets`.

These passed in the same run, with a correction and a restart of the proxy: a member without a default route behind a proxy that allows only port 443, a proxy that closes
tunnels after 3 s of silence, a firewall that resets all direct data beside a proxy, and `--proxy` with SOCKS5 and a percent-encoded password, which sent no other packet.
No password appeared in a log or a state file.

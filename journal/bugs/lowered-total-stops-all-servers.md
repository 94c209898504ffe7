# A lowered total stopped every server

A model that tested the servers and wrote none of the code found it. With two origins and 69 kB sent, the total was lowered from 10 GB to 2 GB. Both stopped, and restarts did not help.

**Cause.** The first origin counted the other's lease, which exceeded the new total, and closed the only port on which a lease could be returned.

**Fix.** A server that has given up its lease says so in a signed datagram, which a stopped origin reads without answering. A TCP listener for leases was rejected: the handshakes of members would spend bytes that the total does not cover, or would use up any allowance before the server got through.

**Cost.** The first origin's ports close until the datagram arrives, and its UDP port must be reachable from the other servers. A server without a lease sends 16 datagrams, and then one in 2 minutes.

**Tests.** `TestServersResumeUnderATotalBelowTheirLeases`, `TestOutdatedOrForgedReleaseFreesNothing`.

# What the origin must remember

## Problem

An origin releases members beyond its session limit, and they return only with a need. It counted them in memory. After a
restart, with the unreleased members gone, it took the swarm for empty and dealt a newcomer 257 of 257 pieces instead of
one. Separately, a full state directory stopped corrections, and a truncated dashboard file stopped `serve`.

## Released members

| Option | Cost | Outcome |
|---|---|---|
| Released members reconnect periodically | 240 MB of handshakes each period for 120,000 | Rejected on paper |
| Take the swarm's size from the coordinators | A new link | Rejected on paper: the origin must work while they are down, and `serve` restarts both at once |
| Store only the count | 8 bytes | Rejected on paper: a member that returns would be counted twice |
| Log each release and return | 16 bytes each | Chosen. They are in the delivery log, since an origin that has lost it deals a first copy anyway |

That alone left a gap. A member that was released, returned and then lost its connection still considered itself
released, while the log no longer did. The member now clears the mark when a session opens.

## A failing disk

The log used to belong to one version and was read back from its file at each correction. Merely ignoring its errors would
have made each correction on a full disk cost a whole copy and reset the count against `assist_limit`. It now belongs to the
process, and the file is a copy of its memory. Periodic snapshots in place of appends were rejected on paper: 5 MB and a
sync each time, and a crash would lose the last period.

# Restored disks and the identity of signed state

## Problem

A model restored an older operator backup and published. The directory signed a second version 2 under a used sequence
number. Members compared numbers only, so they stayed "complete" with the wrong files. `invite` then gave a new person
an existing member's key, and a revocation disappeared. Two more faults had the same cause, a node that trusts its own
disk: a member exited 0 with an old version while the coordinator was down, and an origin that had missed a copy kept
its members at 0 B.

## How a directory learns that it may be old

| Option | Catches | Verdict |
|---|---|---|
| Ask the servers | A stale operator machine | Kept, but blind when the only server was restored with the directory |
| Refuse unless a server answers | The same | Rejected: it breaks the first run, and a restored server would vouch for the backup |
| A record under `state/` | A restore that leaves `state/` | Kept; it also keeps a restarted server from forgetting |
| A record in the user's home directory | A restore on the same machine | Rejected: absent after a lost disk, which is the usual reason to restore |
| A file that contains its own inode change time | Every file-level copy | Rejected: `chown -R` would count as a restore |
| A file that contains its own inode number and birth time | Every file-level copy | Chosen. The number alone is not enough, because ext4 reuses it at once |

Nothing local can detect a rolled-back disk image. For that case the sequence number comes from the clock, and
superseding requires that nothing is lost, so a fork is detected as soon as one node sees both sides.

## What such a directory may do

Catching up silently was the first plan. It is wrong: the catalog has neither the members' names nor `pollen.toml`, so
the next command would sign the old budget and invite a revoked person under a new number. A server that agrees with the
copy proves nothing either, since invitations work before their catalog reaches any server. So it refuses, and `recover`
is explicit.

A fixed gap in the numbers repeats itself when one backup is restored twice. Versions have 64 bits and take the time.
Member numbers have 32, and 120,000 are issued in one command, so they take a random start. Two recoveries that know
nothing of each other and each invite 120,000 overlap with a probability of 2 × 120,000 ÷ 2,000,000,000, or 0.012%.

## Confirmation

The first design compared sequence numbers in `Welcome`. That confirms version 1 on a server that was recovered blindly
and has since heard of version 2. The server now states the content.

Two races were found by reading. A server read its catalog once a second, so a member started right after `publish`
could be confirmed on the old version; the file is now read for each connection. And a status could precede its catalog
and was then not repeated, which would have left the member unconfirmed.

Confirmation lasts for the process. A lease would make every finished member "unconfirmed" in each outage, and an
exchange with all 120,000 costs about 240 MB (estimated at 2 kB each).

Commands first offered their catalog when they asked. A second command would then have released a version before the
operator had copied its files to the servers, so they only ask.

## Failover

An origin without the pack answered with the release that it also uses for a member with no need, so the member never
counted it as failing. The release now says which it is. An origin with the catalog but no files was expected to hold
its members for good too. It does not: they leave at the reply timeout, and a test with 12 MB took 17 s. With the origin
stating the damage it took 12 s (real processes, three members, one run each).

# One egress total for all servers

## Problem

Each origin applied its current share of the total to its own lifetime count. With real processes under a total of 30 MB,
adding or removing an origin, emptying the state directory or restoring a backup sent 148% to 198% of it. Separate coordinators
were not counted, and at the total `serve` exited with its dashboard.

The hard part is that an empty disk looks like a new server. Something outside the disk must say which disk may spend.

## Options

| Option | Why not |
|---|---|
| A signed allowance for each server | `apply` can move bytes only after the server that had them confirms, and the key may be offline, so every change takes two signatures. It does nothing for an empty disk |
| Servers tell each other their counts | A single server has no witness, and a partition lets each side spend the remainder |
| Members as witnesses | New members know nothing, so it bounds nothing |
| An unknown disk assumes the whole budget since the signature | Safe and stateless, but a first start one hour after `apply` loses 72 GB, and a trial with 30 MB at 4 MB/s can never start |
| **The catalog names one account; the other servers lease from it** | Chosen. The list of servers drops out of the bound, and only one file matters |

The cost is that, under a total, the other servers depend on the first origin. A lease is therefore a share of the remainder
and not a few seconds of budget: with two origins and 2.5 TB left it is 625 GB, or 17 hours at that origin's full rate.

## Detecting an old disk

| Restore | Detected by |
|---|---|
| Deleted or damaged | The new account has another ID |
| A copy, also over the same inode | Every write makes a new file that contains its own inode number and birth time |
| A disk image | The machine has restarted, and the time since the last write counts at the budget |
| A file system snapshot, without a reboot | An empty file in `/dev/shm` is renamed after every write, and the snapshot does not restore it |
| A virtual machine with its memory | The wall clock steps forward against the monotonic clock, and the step counts at the budget |
| Any, with several servers | Each side of a lease remembers the other's sequence number |

Charging the downtime of every restart of the process would need no file IDs, but a server stopped overnight would lose 860 GB.
That is now only the fallback for a missing marker, as in a new container. The kernel keyring would serve as well as `/dev/shm`,
but container runtimes usually block it, and a systemd unit gets a new session keyring at every start.

## Wrong guesses

- "A closed port costs nothing." The kernel answers each attempt with a 54-byte reset. For 120,000 members that retry two ports
  every 30 s that is 37 GB a day, by calculation. A stopped process now keeps its ports with a socket filter that drops everything.
- A reservation of 10 s of budget was harmless for an origin. For a separate coordinator, whose rate limit is 1 Gbit/s, each
  crash would have counted 1.25 GB. A reservation is now also at most an eighth of what the process has sent.
- A lease that shrinks is free only once its holder has confirmed that. With one request for each renewal, an idle server kept the
  difference for another interval, so each renewal sends two.

# Old formats of the operator's and the servers' files

## Problem

The readers of five files each had the types and branches of their earlier formats. The dashboard's conversion also built
the current in-memory types, so a change of those, or of the function that derives a deadline's terms, would silently change how an old file opens.

## Options

| Option | Result |
|---|---|
| Rewrite each file before its owner opens it | It adds a write to each start, which can fail on a full disk, where a server now starts. The broadcaster's format 5 would need a stream's rate and deadline, which formats 1 to 4 lack. The dashboard would drop the egress count of format 1 before the account has stored it |
| **Chosen:** the owner passes the bytes to `migrations/serverfiles`, and its next ordinary write stores the current format | No new write, and so no new crash point. One call remains in each reader |

The dashboard's conversion now writes format 3 from types of its own. It gave the same state as the former code for 3,000 random files of format 2, with
and without passed deadlines, corrections, losses, groups and revocations.

## What is not converted

| Data | Reason |
|---|---|
| Signed data: member sets of formats 1 and 2, file tables without digests, live announcements of formats 1 and 2 | The holder cannot sign it again, and must pass it on unchanged. A table's hash is the pack's identity |
| An operator directory of 0.4.0, until a command signs | Entry 0 of the log needs the operator's key. `migrations/operatorfiles` reads the files at each start until then |
| The egress account of format 1 | `origin/egress/conversion.go` converts it once, in `Open`. It needs the account's markers to refuse a restored copy. Moving it would export the state that keeps the budget, for 68 lines |

The answer to wire version 1 stays. It keeps no old program running, and is the only way to tell a user of 0.1.0 to upgrade.

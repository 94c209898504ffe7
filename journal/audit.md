# Auditing the promises from records

## Problem

A node's own counters cannot show that the node is right. The promises must be checked at every instant, across SIGKILL, by code that shares nothing with the product, and on 1,000 machines whose traces are too large to collect.

## Decisions

**Recording.** A buffered writer loses exactly the events before a kill, which are the ones that matter. One `write` per event would add about 12 system calls to each 64 KiB piece. A shared mapping of the last 64 KiB of the file needs three calls per 1,024 events and survives SIGKILL. The alternatives were counted, not timed.

**One trace decides the pair bound.** The balance is computed from the giver's own sends and receipts, so it needs no clock shared between machines. A peer that credited itself falsely would pass that check, so partners on the same machine are also compared with each other. Each machine returns counts and three examples per rule. Only the completion share and the live deadlines wait for the merge.

**Budget.** Checking windows of one fixed length misses a longer span that is over budget when samples do not align with the window. The audit checks all pairs of samples in linear time, and a property test compares it with the quadratic definition.

Auditing 541,295 events of 60 members took 0.13 s on 32 cores.

## What real runs showed

**A false alarm.** Pieces that a correction kept were traced as newly held, and the audit rightly said that they had never arrived. They are now traced as restored, which is allowed only for a member that had an earlier version.

**A balance of 3.** In `scenarios/every-fault.toml`, member B requested swap 19. A agreed and sent one block. A's answer and the block never reached B, and A's disk was then rolled back to before swap 19. Neither ledger now had the agreement, so the pair reused the number for another piece, and by the rule "given from its first byte" A reached 3. The run had 15 such halves among 85,971, and one of them led to a violation.

| Option | Verdict |
|---|---|
| Treat a number that both logs requested as agreed | Works only if A's older ledger has its request |
| After a restart, count the partner's unanswered requests as given | Complete, but A cannot tell this rollback from a plain crash, so plain crashes would use up pairs |
| A half that the taker never accepted is not given | Chosen at first, since B got no byte of it. Withdrawn |

That changed the check and not the product, and two scenarios were retimed as well. All three changes are undone: the balance is kept by member across every fault, and the product was fixed ([ledger-loss.md](ledger-loss.md)).

## Checks that could not fail

A review by a model planted 17 violations, and 8 passed. A trace is the node's own account: it says nothing about `pollen status`, the coordinators, the player or the disk's cache, and an empty one breaks no rule. All 17 are now in `internal/mutation`, and each is reported for its own reason.

| Observation | Rejected | Chosen |
|---|---|---|
| Status | Reading `status.json`, which skips the command's own checks | Running the command, at a rate bounded per core |
| Dashboard | `pollen serve`, which joins two nodes that scenarios fail separately. A coordinator trace, which is again the product's own account | Subscribing to each coordinator's census, in a traffic class that no figure counts |
| HLS | Playing at every viewer, which moves the stream a second time | A sample. A response that lacks a segment proves a lower bound on its release, so a slow observer raises no false alarm |
| Power loss | Copying a loop file, whose cost grows with the pack. A FUSE file system, which would be our own model of a disk | `EXT4_IOC_SHUTDOWN` without a log flush, then a new mount. It needs root, so it is a fault kind and not the meaning of `crash` |

The rejected options were not built.

**The first exemption excused everything.** It covered any excess after a rollback that the member's trace had not yet reported. A build without any detection then passed `every-fault.toml` with a balance of 3 and 171 excused halves. The lab now derives from the plan when a coordinator could have shown the rollback.

**Three false alarms**, each now a test:

- The exposure check reported 16 violations in four scenarios. After a crash a pair repeats swaps that were already paid, and the check counted their bytes again.
- Seed 8 of `every-fault.toml` showed a balance of 9. A member was wiped and then rolled back to before the wipe, and the halves that it resumed counted as new.
- A member keeps a file that the `corrupt` fault changed, as it would its user's edit, and the audit took that copy for a wrong output.

# The real system in simulation

## Problem

Faults of whole nodes were tested only in the lab, in real time and as root, a few runs at a time. The simulators are fast,
but they model the nodes. A defect that needs two faults within milliseconds was out of reach of both.

## Dependencies

| Option | Verdict |
|---|---|
| A field for each dependency in each configuration | Four fields and their defaults in eight structures |
| A clock interface for every timer | Needless: `testing/synctest` replaces package `time`, also inside TLS and QUIC |
| One `host.Host`, whose zero value is the operating system | Chosen. It has only what differs between machines |

Goroutines cannot be killed. A crash therefore cuts the disk, the sockets and the trace under the disk's mutex, and then
cancels the process.

## Replay

Injected randomness and one owner of the trading state do not make a run repeat, because the runtime has randomness of its own.

| Option | Verdict |
|---|---|
| One event loop for a whole node | Would mean rewriting everything that blocks, including TLS |
| An overlay of five runtime files, for the test binary only | Chosen for bulk runs and debugging: 775 of 800 seeds repeat exactly on another machine |
| The overlay under `go test` too | It recompiles every dependency, and breaks with a new Go version |

The other 25 were not traced. Maps with pointer keys are the suspect, since their order follows heap addresses. All 19
failing seeds that were rerun failed again, with logging turned on.

Two causes were later removed. Pointer, channel and interface keys now all have one hash, so such a map keeps the order of its insertions. That would
make a table split for ever at 896 entries, so the overlay also enlarges the tables: to 8,192 slots, after 32,768 had overflowed a counter in 2 of 62 live histories. And the scheduler polled its global queue at every 61st tick, counting goroutines outside the
bubble. Each of `TestSeededRuntime*` fails without its edit. Of Pack 1001-1024, run twice on a loaded machine, 21 repeated before and 23 afterwards, and 15 of 16 plans of other kinds.

A third cause remains. Pack 1020 has exactly two outcomes, about 2 to 1, which part at 15 s; with `-logs` it had one in 28 runs. The guesses that it is a collision of temporary
directories, a garbage collection, or a struct key that contains a pointer were each tested and wrong.

The edits change every schedule, so a seed that showed a bug under the earlier overlay may no longer reach it. Uneven 8401056 is one.

## Runs

Pack histories, simulated, on 16 eight-core machines. A history took about 1.4 core-seconds.

| Build | Seeded runtime: histories, failures | Standard runtime | With a residual excess |
|---|---|---|---|
| First | 10,000, 19 | 2,000, 6 | 51 |
| After the first fixes, new seeds | 18,000, 5 | 3,000, 1 | 92 |
| After all fixes, new seeds | 10,000, 4 | | 36 |

The last 4 are all the false replacement below. The fixed seeds of `go test`, live and NAT included, passed 154 of 154 runs.

## Defects of the product

| Found by | Defect | Fix |
|---|---|---|
| 69 of 150 seeds, once logged errors were checked | A coordinator took another's catalog exchange for a malformed shard link | The first message states the purpose |
| Seed 1295 | A session that opened before both members learned of their wipes went on agreeing swaps, to a balance of 3 | A recorded loss ends the older sessions |
| Seed 3897 | The origin reached 1.0004 times its budget: the kernel retransmits after `Close`, which nothing charged | The socket stays metered until it is acknowledged |
| The log of seed 3897 | Servers that polled each other at once from their listening ports got one connection with two TLS clients, and stayed in step | Only members dial from that port |
| Seed 4754 | A crash between `mkdir` and the parent's sync, and a later loss of power, removed the whole state directory | An existing directory's parent is synced too |
| Seeds 21289, 24542 | A superseded version expired during the next download. Without its stamps, unedited files were kept as edits | It stays until those files are verified again |
| Seed 18109 | An unanswered request to a partner with an undetected wipe made a stale record current. The pair later traded to a balance of 3, when both knew of their losses | The record stays stale until a swap is agreed |
| Seeds 423, 2127, 2446 | A lone device stopped as replaced by its own dead process, after a coordinator's clock stepped | It stops only on [proof that the other process runs](ledger-loss.md#one-invitation-on-two-devices) |

The first fix of the last was to recognize the predecessor's position, which a wiped member cannot (seeds 5885, 21578, 24147).

## Features that the histories did not exercise

A review by models found faults in choices, the egress total, router entries, second devices and sleep. None of those was in a plan.
Each check was therefore written from the manuals, and run before the fix where the interface allowed that.

| Check | Before the fix | Otherwise shown to fail by |
|---|---|---|
| No kept file disappears | 31 of 210 histories, of which a third had choices | |
| An idle second device costs no history | 27 of the same 210 | |
| At most 256 router entries | 16 of 20 NAT histories | |
| The total holds | | The mutation `simulated_leases_not_counted` |
| Nothing stale plays after a sleep | | `simulated_stale_segment_after_suspend` |
| A rollback is detected | | `simulated_stale_positions` |

| Option for the oracle of choices | Verdict |
|---|---|
| Ask the member which preference each file has | Shares the logic that was wrong |
| Model every rule of inheritance | A second implementation, and a member may skip any version |
| Compare whole contents, and allow both outcomes where the guide has two readings | Chosen |

The new plans found these in the fixes and features of the same day:

| Found by | Defect |
|---|---|
| The last loss of power | A `partial` member had not synced the names of its finished files |
| A server that started during `apply` | `disk.ReadFile` took the size before it opened the file, so a concurrent replacement was read short |
| Choice seed 111 | A file that was skipped between a correction's table and its migration lost its final path |
| 27 of 27 plans with a named pack | The origin client asked for the default pack |
| Choice seed 21120 | A file that was skipped before its rename was durable stayed hidden after a loss of power |
| Choice seed 31182 | "Get first" on a directory dropped the exception from a removal inside it, which deleted a kept film |
| Choice seeds 527, 20371 | A removed file returned with a loss of power. The bytes of another stayed in `.pollen` after a correction |
| NAT seed 10005 | Unedited files that shared a piece with a removed one were kept as edits |
| Live seed 20035 | A viewer played a segment after it had reported the next one missed |
| Seed 41524 | A server that was stopped by the total never noticed that its key was revoked |

Seeds name the plans of that day. Runs with real processes found two more: a backup made of hard links passed for the original count of
the total, and of two identical files that were both renamed, the removed one was kept.

Two mutations survived the general plans. Partners prove most rollbacks, so a coordinator that stores stale positions needs a plan
in which it is the only witness. Few of 96 plans renamed a finished, skipped file, so choices have their own, which cost 0.4 s each.

Four runs of 10,000 new seeds followed, each of 6,000 pack, 2,500 choice, 700 NAT, 600 live and 200 uneven plans.

| Build, first seed | Failures | Causes |
|---|---|---|
| c052d4e, 100001 | 6 | A full disk lost the cancellation of a takedown (4). A segment played late after both clocks had paused. One error of the checker |
| 1004036, 200001 | 7 | A takedown covered a file that had moved to a taken-down path (3). A notice of a revoked key was logged as malformed (2). One error of the checker. Pack seed 201628 |
| ff4424c, 300001 | 4 | A choice made during a migration was stored for the retired version, which no longer knows what was delivered. Three are open |
| b326cef, 400001 | 4 | A pair balance of 3, in pack seed 402078. Three are open |

In seed 402078 both members were wiped. The first guess was that the audit had missed the documented exception, but the trace showed
that both knew of their loss before they traded. A checkpoint kept a stale record stale, and the record written at the end of a
session did not. Six of 13 replays failed before the fix, and none of 12 after it. With the fix, 2,800 new pack plans and 200 live
plans all passed.

The other failures of those runs:

| Seed | Cause | Fix |
|---|---|---|
| Pack 302965, a rollback never recorded | A coordinator had used its lease and stayed mute for 20 s. It still received, so a newer position replaced the proof before it was passed on | A server closes its ports 2 s into an unanswered request. A replaced position is still replicated, and offered at the next registration |
| Pack 403084, write-offs end a pair | A clock step ended the retention of an owed piece, as seven days would | The check knows that cause |
| Pack 303235, write-offs end a pair | It never replayed, in 12 runs of its build and 190 with other schedules. Seed 503216 had the same symptom: see below | |
| Pack 201628, exposure exceeded by 1 KiB | The audit dated a restored payment by the member's next event, which came after a second snapshot | It uses the time of the rollback |
| Choice 400856 and 400960 | See [file-states.md](file-states.md) | |
| Live 300072, no steady playback | After lost ledgers, six viewers had the same two usable partners. Those can swap for two streams in all, whatever the policy | The check counted each viewer's partners alone. It now also counts who else depends on them |
| Live 300103, repeated segments | A partition left two broadcasters on air, and a viewer played the unexpired segments of the second. Plans with only partitions showed it in 3 of 24 runs | A viewer counts the overlap as missed |

## Causes for each pair

The first check of write-offs excused all pairs if the plan had any wipe, full disk, choice, takedown or stream, and noticed only
those that exhausted a pair. The check now reads the ledgers too, and needs an earlier cause at a member of that pair. About
5,000 histories with it found:

| Finding | Outcome |
|---|---|
| A removal trimmed a file whose bytes were owed under a superseded version (seed 502553) | The store spools those pieces first |
| A removal or takedown preceded the answer to a request, which named a deleted piece | Allowed. The alternative keeps a whole film for a partner that may never return |
| A request for an expired live piece crossed the partner's own, which agrees a swap (live seed 506998) | Allowed. It costs that pair a write-off, and no promise |
| The kernel delivered the handshake of a closed connection after a partition, 19 s late. The pair had traded since, so it looked like a wipe (seed 503216) | The responder stores nothing until the initiator confirms |

Comparing the ledger positions of two handshakes would have needed no message. It fails when the initiator has not synced between
them, or has restarted.

## 10,000 histories of all seven kinds

Seeds 700000 to 709999 on f9c0a93 had 16 failures. All 16 seeds pass with these fixes.

| Seeds | Defect | Fix |
|---|---|---|
| NAT 701269, 707109 | A search went on unrecorded on a full disk, and the next process searched again: up to 372 router entries | The record reserves its space, and a search stops if a write fails |
| Pack 709456 | An origin's delayed status of the previous version undid a coordinator's confirmation, for good | The member asks again if its catalog has changed meanwhile |
| 13 of FalseNeed | [A liar looked slow after a restart](false-need.md#rates-after-a-restart) | |

Seeds 800000 to 809999 then had 5 failures, which are not diagnosed:

| Seeds | Symptom |
|---|---|
| Choice 800401, 805627 | Files stay in the output at paths that the version no longer has. The first replays, also on f9c0a93: three crashes interrupt a migration, the last while it retires the older version. [Since fixed](bugs/copied-directory-then-correction.md) |
| Live 807505 | A viewer neither played a segment nor reported it missed |
| FalseNeed 801739, 804599 | A liar got one uneven swap |

## Errors of the audit

| Wrong result | Change |
|---|---|
| Any wipe or rollback excused an excess, even one that lost no swap of the pair (a review by a model) | Each side must have lost part of such a swap |
| A rollback excused every later loss of a piece | An atomic snapshot excuses only the pieces that came after it |
| A restored disk's older version was "falsely complete" | The audit follows each disk's version. The harness checks what the member reports |
| After both sides reused swap numbers, their swaps escaped the exposure check and earned no credit | The last paid number returns to the snapshot's |
| A wipe that no coordinator could prove was a violation, although the protocol states that exception | The harness reads the coordinators' records, and describes such a wipe as a rollback without a detection deadline |

Live seed 1338 showed the last two: its traces pass the corrected exposure check, and its only coordinator was wiped with the members.

## Viewers without partners

Some viewers never played again after a lost ledger. No remedy keeps the promises: the write-offs are the only safe bound on
both balances, and an origin that served such a viewer would serve any free rider. The first exemption from the recovery check, for
fewer than half of the swarm as partners, would also have hidden a viewer that stopped dialling. It now needs a logged permanent
refusal of all pairs but one. Requiring all failed on live seed 307: with one partner, a viewer can pay only with the origin's pieces.

The narrower check failed on live seed 70033, where 11 of 14 members are wiped. Two viewers with two and three partners played 14% and 34%
of the segments. They also failed 215 times to connect to each other: only the responder could send first, and each refusal renewed
its backoff. That refusal now leaves it free to dial, and the seed passed in one run, with 2 such refusals.

## Wrong guesses

- Most findings were expected in the swap protocol and the store's commits. Those have model tests and crash tests, and held.
  The defects were between components.
- The false edits were first blamed on stamps lost with the power. Replay showed the edit before any loss of power.
- Files in a former output directory were blamed on a missing sync. The harness had ended the history on a status from before the move.
- Requests for skipped pieces looked like lost preferences. They preceded the correction's table, without which a member cannot know what a piece holds.
- Router entries above the limit after a loss of power were the harness's: its machines booted with an uptime of a minute.
- Recoveries of nearly 4 minutes looked like a deadlock. They follow a coordinator's loss of power: an idle member notices
  the dead connection only with its next report, and learns of a correction that late.

## 10,011 new seeds

Seeds 3000001-3006159 went in turn to Pack, NAT, Live, Uneven, Choice, Storage and Embargo, and 3100001-3103852 to the last three, which are the cheapest.
They ran with the seeded runtime, on seven successive builds. Eight failed:

| History | Cause |
|---|---|
| Live 3002824, 3003916, 3004616, 3004679 | [A broadcaster's clock step hides misses](bugs/clock-step-during-restart-hides-misses.md). Open for 3003916, which has a reboot |
| Live 3001200 | The open exception to the pair bound, which [the audit did not recognize](bugs/audit-takes-empty-wipe-for-detection.md) |
| Embargo 3003255 | [A choice does not follow a file into another embargo](bugs/removal-does-not-follow-exchange-with-embargo.md) |
| Uneven 3001698, Storage 3004976 | The audit rejected a former group member's [late answer](bugs/audit-rejects-answer-after-leaving-a-group.md) and its [reclaimed files](bugs/audit-rejects-reclaimed-pack-of-a-former-group.md) |

# Evidence for the verdict

**Problem.** Testers of 0.5.0 got a false verdict in eight ways, and "undetermined" from one clean restart. The dashboard took "I was running" for "I was informed", and inferred a lack that nobody had observed.
It also treated every restart as a loss for all members. The first two faults ask for more unknowns and the third for fewer, so each answer needed a recorded fact. [The design](../docs/design/verdict.md) has the result.

## Which catalog was in force

| Option | Result |
|---|---|
| The signing times in the log | Rejected: they are the operator's clock, which must not change an outcome |
| Wait until every other server has answered | Right, but a dead server would let any later correction void the verdict |
| Each server stores when it got each catalog | Exact, but also needs every server, and a history that a shop extends 1,000 times a second |
| An upper bound from the storage, a command or all servers | Chosen. A command contacts the servers before it signs, so a correction after the deadline closes the terms before it arrives |

At first a stopped second server also held the verdict back until a command ran, which a tester's script took for a fault. A refusal then counted as an answer if every poll since the last answer was refused. That missed a change
that reached only that server in the seconds before it stopped, and [was withdrawn](bugs/last-seconds-of-a-server.md).

The first version compared only the two ends of the uncertain range. Seed 12 of the new history with two dashboards showed the mistake: between them every file had been taken down, and then a correction added one.
Nobody is late now if catalogs lie between two different terms.

## Who can have been missed

| Option | Result |
|---|---|
| No gap after a clean stop | Leaves kills, and a second coordinator's rows, which are only in memory |
| Store every row at the coordinator | 3.3 kB for each member with ten packs, at every change |
| Use the device records | They move between replicas and are rebuilt silently, so nobody can say that they are complete |
| A log of (member, process), with a marker in volatile memory | Chosen: 16 bytes for each process, and no sync |

A disk image and a loss of power look the same, so both are gaps. A clean stop and a reboot look like the restore of an image of that stop. Calling both gaps would cost the verdict for every kernel update, so the file
counts as whole for 10 minutes; that is a stated limit.

Absence from the log shows only that no coordinator heard the member. While none runs, members still finish from origins and partners, so an outage of over 10 s keeps its unknowns. A new member needs an origin, so
with a lone `serve` it stays late.

The reviewer proposed to delete the mark of a first start. Then the runbook's order would always end undetermined. The mark now names the coordinators that have run, so keys for a lost server's replacement carry no claim.

## What a lack shows

Naming the takedowns in each lack, as a completion does, would begin a new period at every takedown and make every member unknown that was offline during one. One number, the last catalog under which the lack was
checked, updates the period in place. For members that stay away, their last progress against the required bytes decides most cases.

That alone left unknowns in 5 of about 75 histories without faults (simulated): a member got its file table after the deadline, and had finished before it checked again. A period therefore also states until when the table was missing.

## A wrong guess

The registration log first drew its ID from the host's seeded entropy. That shifted the coordinators' later draws, and `TestRevocationSpreadsWithoutServers/idle` failed 12 of 40 runs (simulated). The suspect was the
new rule that drops overtaken reports, but it failed 5 of 30 without that rule. With another source for the ID it failed 0 of 30, and 0.5.0 failed 1 of 30, and the cause was [a second connection in the test](bugs/idle-test-members-keep-a-link.md).

## Checks

- Real servers and emulated members, one run: two `serve` from issued keys, ten packs, 120,000 invitations of which 8,000 were used, and a clean restart and a kill of each server while those arrived. Both dashboards had 8,000 on time and no unknown for every pack.
- The state files that 0.5.0 saved at the end of its 55 histories of one member all gave the same outcome under this code.

# Histories for the budget and the total

## Problem

The seeded histories check every packet against the budget and the total, yet missed each breach that testers found with real processes. Their plans have at most 36 members, servers that rarely use their whole budget, and one directory for all servers.

## What a fault needs in order to show

Each kind was run against a build without the mechanism that it aims at (simulated, 8 seeds each).

| Fault | First plan | Changed to | Seeds that fail without the mechanism |
|---|---|---|---|
| A stop or a kill with everybody connected | A window has at least 8.7 MB, so the closes of 36 members are invisible. Real peers were too expensive | Bare TLS connections that only register. 2,500 showed unpaced closes in `serve`, but not the kill of a separate coordinator; 4,000 show that too | 3 of 4 for `serve` with 2,500; 2 of 2 kills of a separate coordinator |
| A restored first origin | The other origin ran throughout. Its lease grew by less than the downtime's charge, and no seed failed | That origin is off at the image, and takes a grown lease after it | 7 |
| A restored image from before a raise that was undone | As planned | | 8 |
| New shares that an origin misses | One change for each cut: 2 seeds failed | Two changes | 4 |

A history of these kinds fails if the servers never used half of the budget or of the total, so it cannot become vacuous unnoticed. With the mechanisms, 40 seeds of each of the last three kinds and 16 of the first pass.

A removal is kept out of the time in which its origin is cut off, since [that is a limit](bugs/cut-off-server-keeps-its-share.md).

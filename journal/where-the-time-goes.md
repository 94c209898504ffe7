# Where the time goes

## Questions for many machines

`dense-core` on one core of the 32-core machine, with fd83e249: 120 members reach a stretch of 1.136 / 1.161 (p50 / p90), and 240 reach
1.148 / 1.181 at 72 CPU s/GB and 94% of the core. So one machine carries at most 7,700 such members, and loads a server with a sixteenth of a festival.
That leaves open:

1. What does a core of a test machine carry, where tunnels and a real disk share it? A dozen small machines answer that.
2. Do 120,000 members that all trade at once recover from the loss of an origin and a third of the coordinators? 40,000 then look for a
   coordinator and 30,000 for an origin in the same seconds. The rehearsal's faults of that kind did not show with 12,000 members.

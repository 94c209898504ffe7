# Where the time goes

## Questions for many machines

`dense-core` on one core of the 32-core machine, with fd83e249: 120 members reach a stretch of 1.136 / 1.161 (p50 / p90), and 240 reach
1.148 / 1.181 at 72 CPU s/GB and 94% of the core. So one machine carries at most 7,700 such members, and loads a server with a sixteenth of a festival.
That leaves open:

1. What does a core of a test machine carry, where tunnels and a real disk share it? A dozen small machines answer that.
2. Do 120,000 members that all trade at once recover from the loss of an origin and a third of the coordinators? 40,000 then look for a
   coordinator and 30,000 for an origin in the same seconds. The rehearsal's faults of that kind did not show with 12,000 members.
3. Where does the time go with a pack of gigabytes on real disks? One machine has room for four members of 8 GB, on one disk. Sixteen small machines give each member its own.
4. Do real servers carry 1,200,000 emulated members through the loss of a third of the coordinators? That takes 96 coordinators and about 150 GB.
5. Do the fixes end the collapse of question 2? A third of the members, arriving as fast, load the servers alike.

# Failover among 120,000 real members

In [the last full run](where-the-time-goes.md#the-second-full-run) a member that had lost its coordinator took 69 s in the median, and 287 s at p99, to register with another. The target is 10 and 60 s.
One machine carries at most 7,700 real members, and emulated ones, which have no full uplink, are back within 5 s.

## Questions for many machines

1. Why does failover take 69 s, and why do links between surviving coordinators end? 40,000 real members with twelve coordinators and a third of the budget load each byte of it alike.
2. After the changes, do 120,000 that all trade at once meet the targets through the same faults, on machines of which none is saturated?

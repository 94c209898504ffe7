# Repeated outages exceed a small total

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** The links of all 40 members fail for 3 s at 90, 95 and 97.5% of a total of 30 MB. Three runs sent 101.04, 100.78 and 100.08% of it;
without the outages, 98.87%.

**Cause**, read from the code. `computeUnusedHeadroom` reserves [one retransmission](total-exceeded-by-retransmissions.md), and the kernel may
send unacknowledged data more often, also after the server has stopped.

**Failed attempt.** Reserving three retransmissions gave 98.1-98.4% in three runs. But `TestTotalCoversRetransmissionOfUnacknowledgedData`, whose
sockets acknowledge nothing, then stops at 49% of the total, and requires 90%. No constant factor bounds the retransmissions.
Not tried: resetting sockets with unacknowledged data once retransmissions have used the reserve.

**Test.** `TestKnownIssueRepeatedRetransmissionsExceedTheTotal`, which models the kernel's retransmissions.

**Fixed since** by [resets](../retransmission-reserve.md). The test is now `TestTotalCoversRepeatedRetransmissions`.

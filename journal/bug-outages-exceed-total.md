# Repeated outages exceed a small total (open)

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** The links of all 40 members fail for 3 s at 90, 95 and 97.5% of a total of 30 MB. Three runs sent 101.04, 100.78 and 100.08% of it;
without the outages, 98.87%.

**Cause**, read from the code. `computeUnusedHeadroom` reserves [one retransmission](bug-total-exceeded-by-retransmissions.md), and the kernel may
send unacknowledged data more often, also after the server has stopped.

**Test.** `TestKnownIssueRepeatedRetransmissionsExceedTheTotal`, which models the kernel's retransmissions.

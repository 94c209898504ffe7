# Two equal random ports hide a symmetric NAT

Open.

- **Found by** `TestMembersConnectThroughKernelNAT`, which failed once with `actual class punchable` for a router with a block of 1,024 ports. 60 repetitions passed.
- **Cause,** by reading. `classifyMapping` takes two observers that see the same port for a stable mapping. A NAT that draws each port from its block gives them the same one in 1 of 1,024 starts.
  Partners then punch towards a port that is not theirs. A run of that test starts about five such members, so it fails in about 1 run of 200.
- **Not tried.** Where the port is not the member's own, a sample from a second socket would make that 1 in a million, for two more router entries at each start. The test is unchanged.

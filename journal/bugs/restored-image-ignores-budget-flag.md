# Downtime was charged at the signed budget, not at the flag

A model that tested the servers and wrote none of the code found it. A server with a higher `--budget` restarted from a disk image, and sent 144% of the total.

The account now stores the budget in force, and charges an unknown period at the highest of that, the present flag and the signed budget. Test: `TestDowntimeCountsAtTheBudgetOfThePreviousProcess`.

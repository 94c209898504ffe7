# An unused lease kept the first origin stopped

A model that tested the servers and wrote none of the code found it. It had spent the rest while the second origin was down, and stayed closed at 76% of the total.

A server whose renewal fails now sends its datagram with a lease too. A stopped first origin answers with a signed recall, and the server halves its unused lease. Halving without a recall was rejected, because a lease would melt away in an outage. Recalls are limited like releases. Test: `TestStoppedFirstOriginRecallsAnUnusedLease`.

# A restart during the first origin's outage discarded the lease

A model that tested the servers and wrote none of the code found it. No server was left until the first origin returned.

A fix had made a server give up its lease at every stop. A listed one now does so only once it has reached the first origin. Test: `TestLeaseSurvivesARestartWhileTheFirstOriginIsOff`.

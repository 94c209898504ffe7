# A replaced first origin and the second waited for each other

A model that tested the servers and wrote none of the code found it. The first needed the second's confirmation of a lower share, and the second kept its ports closed without a lease from the first.

The datagram of an origin without a lease now states its address and its catalog, which is that confirmation. Test: `TestReplacedFirstOriginResumesWithAnOriginThatHasNoLease`.

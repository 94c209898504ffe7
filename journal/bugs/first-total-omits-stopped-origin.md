# A first total left out an origin that was off

A model that tested the operator's tools and wrote none of the code found it. That origin had sent 21.6 MB, and 144% of 30 MB was sent.

The first origin knew a count only from a request for a lease. While no total is signed, it now stores the counts that its polls bring. What a server sent after the last poll counts once it returns. Reserving a share for every server that has not reported was rejected, because it would block part of the total for one that has never run. Test: `TestFirstTotalIncludesAServerThatIsOff`.

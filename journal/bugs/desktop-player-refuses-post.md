# The desktop program did not count the segments that its player skipped

- **Found by** a model that tested the member's programs and wrote none of the code.
- **Symptom.** After the browser stalled for 14 s, the page showed "Missed: 0". Its upload test always failed.
- **Cause.** The page's server passed only GET requests to the player. The player's tests used the server of `join`.
- **Fix.** It passes POST requests too. They need the player's token, as with `join`.
- **Cost.** None.
- **Test.** `TestPlayerNeedsItsTokenAndKeepsItsAddressAcrossRestarts`

# An invitation went to whoever had the former port of the page

A model that tested 0.5.0 and wrote none of the code found it. Another user's server answered `{}`, received the invitation, and was opened as Pollen's page. `files url --wait` sent it the player's token.

**Cause:** two HTTP clients trusted a recorded URL.

**Fix:** one client, `memberClient`, first sends a random challenge, and the request only on the same connection after an HMAC of the challenge and the server's address under the token. The existing `/token-proof` was the first idea, but it is constant, so any user can fetch it and replay it later; without the address, it could be relayed. A start sends only `quit` to a server without the proof, so it still takes over from older builds.

**Test:** `TestServerOnTheFormerPortGetsNoInvitation`, `TestServerThatRelaysTheChallengeGetsNoToken`, `TestServerOnTheFormerPortIsNotTakenForAProcessThatStarts`.

**Cost:** One more round trip on loopback. `screens`, `files url` and `watch --reserve` refuse a running member of 0.5.0 or older, and ask for its restart.

# An open page sent the player's lasting token to whoever had the port

A model that tested 0.5.0 and wrote none of the code found it. It was a lead from reading: the page kept listing films after Pollen had stopped.

**Cause:** the page used the player's address, which outlasts restarts on purpose.

**Fix:** the page makes its requests under a token that ends with the process, and shows the lasting address only for other players. **Not fixed:** VLC, the live player's page and the library's own page have the lasting address, and send it to whoever has the port. A browser cannot check a server before it sends a path. Refusing other users' sockets on Linux was rejected, because a member that runs as a service is watched by another user.

**Test:** `TestPageRequestsTheLibraryWithATokenThatEndsWithTheProcess`.

**Cost:** A film in the member's page does not continue after a restart of the program. That page had to be opened again anyway.

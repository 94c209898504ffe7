# A new password left a film playing on another computer

A model that tested 0.5.0 and wrote none of the code found it. The response delivered its remaining 39.9 MB.

**Cause:** the token was checked only when a request began.

**Fix:** each write of the player for other computers checks that the password is still that of the request.

**Test:** `TestNewPasswordEndsAFilmOnAnotherComputer`.

**Cost:** One read of a small file for each write of 32 KiB.

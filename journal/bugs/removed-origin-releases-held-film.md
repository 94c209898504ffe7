# A removed origin released a held film

A model that tested the operator's tools and wrote none of the code found it. With its ports closed it missed the hold, released the key, and passed it on when it was listed again.

Releases paused only at the total. They now pause whenever the ports are closed. Test: `TestRemovedOriginReleasesNoKey`.

# A second suspend left unfetched segments counted as on time

A model that tested the live stream and wrote none of the code found it. Live history 9400065 had shown it too. A device slept, woke for 3.5 s without a reload, and slept again. The first sleep counted as the player's silence, so the player was taken for closed, and what was withdrawn after the second stayed on time.

A suspend now moves the time of the player's last request forward by its length. A playlist request that is still waiting also keeps the player open. It costs nothing.

Tests: `TestPlayerStaysOpenAcrossASuspend`, and that history as a fixed seed.

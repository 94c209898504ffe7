# A restart without a player counted false misses

A model that tested the live stream and wrote none of the code found it. The player was closed, Pollen restarted, and the player opened 135 s later with 33 segments missed. Only a running session closed the counts after two minutes, and a restart began none.

A process now closes the restored counts if no player has asked within two minutes of its start. It costs nothing. Test: `TestRestartWithoutAPlayerClosesTheCounts`.

# The kill of a separate coordinator exceeded the budget

- **Found by** a model that ran [emulated members](../whole-audience.md) against real servers.
- **Symptom.** SIGKILL to a coordinator in its own process, with 15,000 members at 2.5 MB/s and a busy origin: 102.1% in the fullest window. With half of the members on it, as on the runbook's second server, 100.0%.
- **Cause.** The kernel sends a reset on each connection. Packs leave room for that only for the connections of their own process, and the coordinator lent the origin all that it did not spend.
- **Fix.** A coordinator's demand includes that room, less its part of the window's headroom. It does not spend it, and the origins do not get it.
- **Cost.** With the whole audience connected to separate coordinators, packs get about 3% less of the budget, as they already did in `pollen serve`. Under about 15,000 connections at 20 MB/s it costs nothing. A coordinator that has a backlog spends the room.
- **Test.** `TestReserveRateCoversAResetOfEveryConnection`, seed 3 of `TestCrowdRestartHistories`, and the step `kill-first` of `scripts/audience.py --members 15000 --budget 2500kB --servers 1 --origins 1`

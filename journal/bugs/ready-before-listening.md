# `/readyz` passed before the server listened

- **Found by** a model that traced a reproduction which failed in 2 of 24 runs.
- **Symptom.** A command straight after a start reported "no answer" from a server whose `/readyz` was 200. `recover` then held every scheduled release, as it must for a silent server.
- **Cause.** The dashboard starts beside the roles. Readiness was the absence of a fault, and a role that has not started has none. The origin first loads its packs, and the coordinator follows it.
- **Fix.** `/readyz` fails until each role of the process listens. That is no alert, and other servers are not told of it.
- **Test.** `TestServerIsReadyOnlyOnceItListens`. The reproduction `backup_from_before_upgrade_undoes_release_time` waits for any answer of `/readyz`, also 503, so it has the race itself; it must wait for 200.
- **Cost.** None.

# An upgraded server kept the embargo keys and addresses of 0.4.0

A model that tested 0.5.0 and wrote none of the code found it. It was a lead: after a loss of its state, or under 0.4.0 again, the server would release by the times of the day of the upgrade. Its `members.csv` also kept erased addresses.

**Cause:** only the operator's own directory was ever migrated.

**Fix:** a server whose directory has no operator key deletes those files once it has a log that continues their catalog.

**Test:** `TestUpgradedServerDeletesTheEmbargoKeysAndAddressesThatTheLogReplaces`.

**Cost:** 0.4.0 can no longer serve a pack from that directory.

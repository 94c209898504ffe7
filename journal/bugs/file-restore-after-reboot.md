# Some restores of files exceeded the pair bound after a reboot

- **Found by** a model that tested the trading fixes and wrote none of the code.
- **Symptom.** Two members copied a backup over their ledgers during an outage, rebooted, and traded to a balance of 4.
- **Cause.** The copy keeps the file's ID, and the reboot removes the marker. [The account of the ledger's evidence](both-ledgers-rolled-back.md) has the other such restores, and what might tell them.

| Evidence that outlasts a reboot | Verdict |
|---|---|
| A change time later than the ledger's last sync | A guess from clocks. `chmod` and a write that a loss of power has torn give false alarms, and Windows has no such time |
| A marker's name in the state directory | Shows a copy over the file, but not a return to the original of a copy. A rename for each sync is a write to the directory on FAT |
| **The last change, in a file in the user's cache directory** | Chosen. It is written after the sync, so it is never ahead of an intact ledger and needs no sync itself: two writes of 20 bytes |

Because it can be behind after a loss of power, it does not confirm a copy, as the marker does. The lab's members have no cache directory, so its rollbacks still test the coordinators and partners.

A disk image restores the cache too. That is a [limit](../../docs/manual/limits.md), and its script now restores the cache, as an image would.

**Tests.** `TestPositionFilesShowARestoreAfterAReboot`, and on the real programs `scripts/known_issues/regression_file_restore_after_reboot.py`, the former expected failure.

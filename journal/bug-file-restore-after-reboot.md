# Some restores of files exceed the pair bound after a reboot (open)

- **Found by** a model that tested the trading fixes and wrote none of the code.
- **Symptom.** Two members copied a backup over their ledgers during an outage, rebooted, and traded to a balance of 4.
- **Cause.** The copy keeps the file's ID, and the reboot removes the marker. [The account of the ledger's evidence](bug-both-ledgers-rolled-back.md) has the other such restores, and what might tell them.
- **Expected failure.** `scripts/known_issues/file_restore_after_reboot.py`

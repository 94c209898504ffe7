# A device that slept and traded again counted as one loss

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A laptop traded and slept, the desktop traded and quit, the laptop woke and got 2 pieces ahead. The desktop then recorded no second loss, and reached a balance of 4 with a partner that had lost its ledger.
- **Cause.** The ledger counted one loss for each lost process. That is right for a dead one, whose later positions are only better evidence of the same loss. A sleeping one trades on.
- **Fix.** The ledger keeps the highest position of each lost process. A higher one is another loss, unless every record is still stale. It also moves the last change, which had stayed at the first evidence.
- **Cost.** After a rollback, a partner that states a higher position than any before makes the member count again and reopen its sessions. A ledger of 0.5.0 has no such positions, so it may count a known loss once more.
- **Tests.** `TestLaterSwapsOfASleepingDeviceAreAnotherLoss`, `TestUnusedLedgerPassesOnTheHighestLostPosition`, `TestAlternatingDeviceHistories`. [The design](../two-devices.md) has the options.

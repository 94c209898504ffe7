# A history failed because a partner refused a second device

- **Found by** the simulated live history 8100424. The error was in the check.
- **Symptom.** "No fault explains the end of a session", for a session with an idle second device.
- **Cause.** That device's empty ledger lacks the pair's swaps, so the refusal is right. The check accepted it only by taking it for an abandoned handshake, which it does not do if the first device logs any refusal of that pair, as it did 11 s later.
- **Fix.** The refusal is explained if the pair had swapped before and the second device logged it too, in a session at the same time. A write-off in a ledger still needs another cause.
- **Test.** `TestSecondDeviceExplainsOnlyTheRefusalOfItsOwnSession`.

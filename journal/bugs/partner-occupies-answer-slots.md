# One partner occupied every answer slot

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** Signals for silent addresses held all 16 slots for 5 s each, and honest ones were dropped.
- **Cause.** The slots were shared.
- **Fix.** One sender gets 4.
- **Test.** `TestOneSenderCannotOccupyEveryAnswerSlot`

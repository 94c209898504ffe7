# Without a coordinator, trading ended at the next pack or correction

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** Ten members had no partners for the rest of the outage, and lived on rescue.
- **Cause.** Members dialed only those of their address book that they had seen with the same content, and nobody had been seen with the new one.
- **Fix.** While no coordinator answers, they dial the other entries last.
- **Cost.** Some refused sessions during an outage, within the limit on router entries.
- **Test.** `TestNewContentFindsFormerPartnersDuringAnOutage`

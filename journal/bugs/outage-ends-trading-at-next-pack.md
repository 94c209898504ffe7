# Without a coordinator, trading ended at the next pack or correction

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** Ten members had no partners for the rest of the outage, and lived on rescue.
- **Cause.** Members dialed only those of their address book that they had seen with the same content, and nobody had been seen with the new one.
- **Fix.** While no coordinator answers, they dial the other entries last.
- **Second fix.** A model that tested this found that a viewer kept dialing its pack's partners for the stream, which ended those sessions. Trying each only every 2 minutes still made 350 to 490 connections in 80 s.
  It now also does so only while it has no partner for the stream: `TestOnlyAViewerWithoutPartnersTriesMembersOfAnotherContentOnce`.
- **Cost.** Some refused sessions during an outage, within the limit on router entries.
- **Test.** `TestNewContentFindsFormerPartnersDuringAnOutage`

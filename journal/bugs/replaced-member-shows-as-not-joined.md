# A replaced member showed as "not joined, 0%"

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It was at risk until the new invitation ran, and its live counts left the card.
- **Cause.** The new number had no record.
- **Fix.** Until it has one it shows its predecessor's. That confirms no takedown.
- **Tests.** `TestReplacementKeepsTheLastKnownState`
- **Cost.** None.

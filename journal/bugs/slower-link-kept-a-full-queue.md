# A link that became slower could keep a full queue for good

- **Found by** a model, which ran the pacer's test of a fall to a tenth at 14 neighboring rates. Five failed; the test's own rate passed.
- **Symptom.** In virtual time, a member whose deadline was at risk kept a queue of 2 s until the end, and reported another upload. After a fall to a quarter, a queue of over 3 s could last for many seconds.
- **Cause.** The member took its own queue for another upload and kept its floor. New flows included that queue in their base delay, so a drain paused only for the part that they measured. And a correction used only later writes, whose feedback waited in the long queue.
- **Fix.** After a lease, a drain also lasts for as long as the round trips have grown. A sudden queue is measured with the writes that are already in it. The least round trip was also 0 for the first 5 s, so a capacity from that time was never suspected of another upload.
- **Test.** `TestOwnQueueOnASlowerLinkDoesNotLastAsAnotherUpload`, `TestQueueStaysShortOnUnusualLinks`, `TestRoundTripIsKnownInItsFirstWindow`
- **Left.** With real members whose link fell to a quarter for 15 s, the queue stayed full for both builds. The capacity's floor of a quarter, or the floor for a deadline at risk, may be the cause.
- **Cost.** Beside a real upload, a member at risk pauses for the length of that queue once a minute, at most 3 s.

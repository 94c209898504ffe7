# A relayed message closed the recipient's connection

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** A member sent another an oversized `Signal` through the coordinator ten times a second. The target had a session in 9 of 200 samples.
- **Cause.** The decoder accepted 1 KiB beyond a message's limit, for keys of later versions, and the encoder did not. A relay forwarded what it had decoded, and the encoding error closed the outgoing connection.
- **Fix.** The decoder checks the size of each field that is relayed, so the sender is disconnected and named in the log. Relayed messages may fill only part of a queue.
- **Cost.** None for an unmodified member.
- **Tests.** `TestEveryDecodedMessageCanBeRelayed`, `TestOversizedSignalDisconnectsOnlyItsSender`, `TestRelayedItemsLeaveRoomForTheOwners`

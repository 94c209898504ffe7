# A member's message ended the link between coordinators

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** A `DeliveryReport` of 17,000 bytes ended the link 12 times in 18 s.
- **Cause and fix.** See [the account](oversized-signal-disconnects-members.md).
- **Test.** `TestEveryDecodedMessageCanBeRelayed`

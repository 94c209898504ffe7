# A relayed signal separated honest partners

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** An honest pair traded 0.5 MB in 20 s, after 7.2 MB in the 20 s before.
- **Cause and fix.** See [the account](oversized-signal-disconnects-members.md).
- **Test.** `TestEveryDecodedMessageCanBeRelayed`

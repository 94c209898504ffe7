# Erasing the last address made bare member numbers valid again

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** After `address --erase` of every address, `revoke 2` revoked member 2, although the operator may have meant a number of their own.
- **Cause.** An empty roster counted as proof that no list had been invited.
- **Fix.** The record of former addresses must be empty too.
- **Test.** `TestBareNumberIsRefusedAfterEveryAddressIsErased`

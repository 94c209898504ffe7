# An unreadable own file was called taken down

- **Found by** `TestOwnStorageHistories`, seed 69, once its drive returned I/O errors.
- **Symptom.** While its drive failed, the status told a member to delete two other films of a taken-down size. `delete-copies` would have refused.
- **Cause.** An unreadable file of that size was listed like a match.
- **Fix.** After a storage fault it is listed as unsearched. It still withholds the confirmation.
- **Test.** `TestUnreadableOwnFileIsNotCalledTakenDown`
- **Cost.** None.

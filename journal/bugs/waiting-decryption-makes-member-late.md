# A preloaded member was late if its decryption had to wait

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After a release before the deadline, a full disk or an own file at the hidden path made a member with every byte late. So did a lack of space for a removed film that a complete member asked for again.
- **Cause.** Any storage fault ended the period.
- **Fix.** A lack of space or a conflict does not, while the member lacks no piece, or only those of removed files.
- **Tests.** `TestPauseOfTheDecryptionIsNoLoss`, `TestLackOfSpaceForARemovedFileIsNoLoss`
- **Cost.** None.

# One failed read destroyed a member's receipts

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One `EIO` at a start after the deadline turned a punctual member unknown for good.
- **Cause.** Any read error counted as an empty file, which the next save overwrote. The record of online hours did the same.
- **Fix.** A failure of the disk is repeated for a minute, during which the member records and writes nothing. A damaged file is still replaced at once.
- **Tests.** `TestFailedReadKeepsTheReceipts`
- **Cost.** A file that stays unreadable delays a receipt by that minute.

# A reformatted key hid a refund

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A spreadsheet dropped the leading zeros of a ticket number that only a refunded row had. `invite` exited with 0, and the member stayed valid. An export of refunds with the wrong `--key-column` did the same.
- **Cause.** Only valid rows passed the checks of the key column.
- **Fix.** An unmatched refunded row passes them too. Such a row is normal, and stays in every later export, so it is refused only if the member that it may mean is valid and has no row.
- **Test.** `TestUnmatchedRefundIsRefusedOnlyIfItMayMeanAValidMember`
- **Cost.** None.

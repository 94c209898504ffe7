# A refund under an address that 0.4.0 had changed was skipped

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `invite --status-column --yes` exited with 0, and the member stayed valid.
- **Cause.** 0.4.0 did not record whose address it changed, and an unknown owner counted as no former address.
- **Fix.** The row is refused while any valid member has no row in the export. `--new-people` overrides that.
- **Test.** `TestRefundOfAFormerKeyWithoutAKnownOwnerIsRefused`
- **Cost.** None.

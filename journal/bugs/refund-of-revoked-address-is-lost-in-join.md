# A refund of a revoked address did not cover a missing sale

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A refunded buyer bought again, `recover` missed that sale, and the shop confirmed her second refund. When the other server returned, her second ticket was valid.
- **Cause.** The shop and a ticket export recorded nothing for an address without a valid member. `pollen revoke` did.
- **Fix.** Both record the exclusion, the export only with `--yes`. A join names the invitations that it revokes beyond those of either branch.
- **Test.** `TestRefundOfARevokedAddressCoversASaleThatIsStillMissing`. `TestOperatorHistoriesWithAShopLoseNothing` no longer leaves this case out.
- **Cost.** An export with `--yes` and earlier refunds appends an entry each time.

# A buyer is complete without the pack that it has bought

- **Found by** a model that tested this round's code and wrote none of it. 0.5.0 has it too.
- **Symptom.** The shop confirms a sale with `groups`, and the buyer joins within the next 14 s (by the formula, 42 s with 120,000 members). It says `complete` without the group's pack, and `join --exit-on-complete` exits with 0.
- **Cause.** A coordinator defers amendments to keep their cost within 5% of the budget, also from the member that they concern. Its `CatalogStatus` then confirmed the stale catalog, because that covers the packs' versions and not their audiences.
- **Fix.** `pushDocuments`, the only sender of a confirmation, first sends the deferred amendment to a member whose packs differ in it. Revocations already did that.
- **Rejected.** Audiences in `CombinedContentID`: members of 0.5.0 compute it too, and would never be confirmed. Withholding the confirmation: the buyer would wait for up to 50 s for no gain.
- **Cost.** One amendment, about 350 bytes, for each member concerned, outside that 5%.
- **Test.** `TestDeferredAmendmentPrecedesTheConfirmationOfAMemberWhosePacksItChanges`

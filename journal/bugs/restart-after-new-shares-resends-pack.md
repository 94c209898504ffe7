# A restart after new shares sent a part of the pack again

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After the first copy and a change from equal shares to 0.9 and 0.1, a restart cost 0.41-0.44 copies.
- **Cause.** A start took its pieces from the current shares, and skipped only those that this origin had delivered. A correction did the same.
- **Fix.** The delivery log stores [whose each piece is](../assist-owner.md#the-first-copy), by hash.
- **Cost.** 16 bytes for each piece with several origins, under keys that earlier releases skip. A restart no longer moves a running first copy to new shares.
- **Tests.** `TestPiecesKeepTheirOriginAcrossNewShares`, `TestUnfinishedFirstCopyTakesOverThePiecesOfARemovedOrigin`

# A revoked member took the budget in catalogs

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** It registered 18 times a second, and a valid member got 0.6 MB in 15 s instead of 6.7 MB.
- **Cause.** Each connection was sent the catalog, ahead of pieces and without a limit for each member. A revoked member must get the catalog to learn of its revocation.
- **Fix.** A server sends one member repeated copies of one document at 2 KiB/s, with a burst of 256 KiB.
- **Cost.** A member that keeps losing its state waits for a large catalog.
- **Test.** `TestRevokedMemberGetsFewCopiesOfALargeCatalog`, which measured 21.6 MB a minute before.

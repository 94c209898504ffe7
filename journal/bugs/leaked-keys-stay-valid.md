# A leaked key can stay valid

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** The operator key [cannot be replaced](../../docs/manual/keys.md#after-a-leak). A member that never had the catalog with a revocation accepts the revoked server key from whoever answers at a server's address.
- **Cause.** Invitations name one operator key, and only the catalog tells a member of a revocation.
- **Not fixed.** It needs two features: rotation of the operator key, and server keys that expire. Nothing was tried, and there is no test.

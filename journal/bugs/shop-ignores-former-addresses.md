# The shop took a changed or erased address for a stranger's

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After `pollen address`, a sale to the former address issued a second invitation, and its refund left the first valid. A revoked and erased buyer got a new invitation without `readmit`.
- **Cause.** Former addresses are stored as keyed hashes, and the shop lacked the key.
- **Fix.** `shop.key` has that key, and the shop answers 409 `former_address`. Deriving a new key from the personal one would have missed the stored hashes, and let a dashboard test erased addresses.
- **Test.** `TestChangedOrErasedAddressIsNoStranger`
- **Cost.** A `shop.key` of 0.5.0 lacks the key until `pollen shop issue-key` writes it again; the token stays.

# A key revocation after a recovery missed the key in use

A model that tested the operator's tools and wrote none of the code read it from the code. If a recovery had missed one `key revoke`, the next revoked only the former key, and `key issue` wrote the leaked one again.

A key follows from the number of known revocations. A recovered directory now revokes three later ones too, at about 300 more bytes in the catalog. More than three missed revocations of one server are not covered. Test: `TestKeyRevocationAfterARecoveryCoversTheKeysOfAMissedOne`.

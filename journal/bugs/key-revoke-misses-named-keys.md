# Revoking the keys of a moved directory left them valid

A model that tested the operator's tools and wrote none of the code found it. The directory had moved to a server with keys from `key issue`. `key revoke` overwrote them, and a server with the leaked ones kept serving.

The command revoked the keys that it derived for the directory, not those that were in it. It now revokes both. Test: `TestRevokingOwnKeysCoversThoseOfANamedServer`.

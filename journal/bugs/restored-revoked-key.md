# A restored directory kept running with revoked keys

A model that tested recovery and wrote none of the code found it. The backup predated `key revoke`. The other server refused the key, `recover` took that for silence, and a revoked member was valid again. With one server, its members refused it without a word.

Only a server that another server dialed was sent the revoking catalog. Now every server and member sends it on any connection that it refuses for that reason, at a limited rate for each key, so that the holder cannot spend the budget. `recover` replaces the revoked keys and asks again. Tests: `TestRestoredDirectoryReplacesKeysThatWereRevokedSince`, `TestMemberSendsItsCatalogToAServerWithARevokedKey`, and those of `internal/transport/registry_test.go`.

**Cost.** The catalogs that are sent to the holder of a revoked key, at that limited rate.

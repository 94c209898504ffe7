# A server could not start after the second `recover`

- **Found by** following the manual's pages on keys, the total and recovery with the real programs.
- **Symptom.** A backup was made, the directory's keys were revoked, and the backup was restored. The first `recover` reached no server, because the total's count was lost.
  A member then brought the revocation. The second `recover` joined it and reported success, but `serve` exited with "this server's key is revoked". A third `recover` would have repaired that.
- **Cause.** `recover` replaced revoked keys only before the join. A revocation in the losing branch enters the directory's catalog with the join.
- **Fix.** It checks the keys after the join too.

`TestRecoverReplacesKeysThatTheLosingBranchRevoked` fails without that.

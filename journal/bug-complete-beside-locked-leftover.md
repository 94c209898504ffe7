# A member was complete before its move had deleted a locked file

- **Found by** the simulated histories Embargo 8100252 and 8101226.
- **Symptom.** A player had a film open during a move. The member reported `complete`, and with `--exit-on-complete` it exited and left the film in the former directory.
- **Cause.** Only a leftover inside the output directory delayed completion, unlike every other locked file that must leave its path.
- **Fix.** The state is `verifying`, and names the file, while a lock or a permission prevents the deletion. A read-only, failing or absent former drive delays nothing, since that may never end. On the real programs, a file that was a mount point delayed the exit until it was unmounted, and a read-only volume did not delay `complete`.
- **Cost.** Leftovers belong to no pack, so all of the member's packs wait. `partial` and `preloaded` do not wait.
- **Tests.** `TestOnlyALockedLeftoverDelaysCompletion`. Two older tests expected `complete` during the lock, and now expect `verifying`.

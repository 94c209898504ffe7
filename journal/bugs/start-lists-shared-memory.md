# A coordinator's start listed all of `/dev/shm`

- **Found by** timing `scripts/benchmark.py commands`, `restart` and `many_files` against 0.5.0, after 110 commits of fixes. Real processes, alternately on four cores of a busy machine.
- **Symptom.** `pollen serve` listened after 0.43 and 0.41 s, against 0.21 and 0.23 s.
- **Cause.** The marker of the registration log was found by listing the shared directory, in which tests had left 110,000 other markers. An ordinary server has few, so it was hardly affected.
- **Fix.** The marker has a directory of its own, like the ledger's: 0.25, 0.18 and 0.23 s, against 0.22, 0.27 and 0.23 s. No release has written the former name.
- **Test.** `TestRegistrationLogListsNoSharedDirectory`.
- **Left.** A restarted origin still lists that directory, as in 0.5.0, whose markers it must find.

The other figures, three runs each:

| Seconds | 0.5.0 | Now |
|---|---|---|
| `many_files`, 60,000 of 600 MB | 5.1, 5.9, 6.1 | 5.6, 6.6, 5.6 |
| `restart` with 4 GB, until "complete" | 2.0, 2.0, 2.4 | 2.1, 1.9, 2.0 |
| `takedown` | 0.22, 0.23, 0.19 | 0.27, 0.30, 0.30 |
| `invite` of one member | 0.23, 0.23, 0.20 | 0.28, 0.30, 0.25 |
| `invite` of 120,000 | 3.3, 3.3, 3.1 | 3.2, 3.2, 3.0 |

No other command differs by more than its own runs do. `takedown` now always repeats its plan within the transaction, since another command may have taken down a copy, and that stays.

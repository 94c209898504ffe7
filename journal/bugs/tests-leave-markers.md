# The tests left their markers in /dev/shm

- **Found by** a model that ran the tests for hours on one machine, which then had about 100,000 `pollen-egress-*` and `pollen-registrations-*` entries.
- **Cause.** A marker must outlive its process, because it shows a rollback of that process's state. Each test has new state directories and keys, and nothing removed their markers.
- **The product** leaks none in operation, by reading: each write renames its marker. One empty file or directory stays for each account, coordinator and ledger that has existed since the boot, which is its purpose.
- **Fix.** The packages that left any wrap `TestMain` in `hosttest.PrivateMarkers`. It gives the tests and their child processes one directory in memory, and removes it.
- **Cost.** The program reads one more environment variable. A killed test binary leaves that one directory.
- **Test.** None in the project. Each package was run on an empty `/dev/shm`, before and after.

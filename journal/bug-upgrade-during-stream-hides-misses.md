# An upgrade during a stream hides the misses of its downtime (open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A broadcaster of 9608cf5 was killed, and the current one started 14 s later. A viewer lacked three segments and counted none, as after a restart of 9608cf5 itself.
  After a restart of the current release it counts all three.
- **Cause.** Version 2 of the `sequence` file has no position in the encoder's playlist, so `findGap` has nothing to compare with.
- **Fix.** None was tried. It affects only the first start after the upgrade.
- **Test.** `TestKnownIssueUpgradeDuringAStreamHidesMisses` is an expected failure.

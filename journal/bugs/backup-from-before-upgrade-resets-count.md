# A backup from before the upgrade reset the count

A model that tested the servers and wrote none of the code found it. A state directory of e5322c3 was restored after 21.6 MB had been sent, and 144% of the total was sent. A file of format 1 has no file ID or marker, so it was converted a second time.

The conversion now derives the marker's key from the operator key and the directory's path, so a second one finds the marker and waits for a new total. Test: `TestRestoredFileOfFormat1IsRefused`.

**Still open** after a reboot or on another machine, where the marker is gone: nothing there tells the backup from the first start after an upgrade. Refusing every such file would stop each upgraded release. Starting a new total after the upgrade closes the gap, because the catalog then names another account.
`TestKnownIssueRestoredFileOfFormat1ResetsTheCountAfterAReboot` shows it.

**Failed attempt.** Charging the time since the file's modification, as for a current file, caught restores by `tar`. It was undone, because it also stopped the plain upgrade of a release that had been off for long: `TestUpgradeKeepsTheTotalOfAReleaseOfVersion0_2` starts from the same bytes and timestamps as such a restore.

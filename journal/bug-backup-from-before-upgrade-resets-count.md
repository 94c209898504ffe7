# A backup from before the upgrade reset the count

A model that tested the servers and wrote none of the code found it. A state directory of e5322c3 was restored after 21.6 MB had been sent, and 144% of the total was sent. A file of format 1 has no file ID or marker, so it was converted a second time.

The conversion now derives the marker's key from the operator key and the directory's path, so a second one finds the marker and waits for a new total. Test: `TestRestoredFileOfFormat1IsRefused`.

After a reboot the marker is gone. The time from the file's modification to the machine's start then counts at the budget, as for a current file. That catches a restore that keeps modification times, such as `tar` or `rsync -a`. It costs a new total if the machine was off for long before the upgrade. Test: `TestFileOfFormat1CountsTheTimeUntilTheMachineStarted`.

**Still open** if the restore after a reboot also gives the file a new modification time: nothing then tells the backup from the first start after an upgrade. Refusing every such file would stop each upgraded release. Starting a new total after the upgrade closes the gap, because the catalog then names another account.
`TestKnownIssueRestoredFileOfFormat1ResetsTheCountAfterAReboot` shows it.

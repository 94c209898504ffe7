# A kill while a version was retired disowned a file

A model that tested a member's files and wrote none of the code found it. The next correction paused with "was not created by Pollen". The simulated history Choice 805627 had the same symptom.

Ownership was cleared before the version was marked as retired, so a repeated migration no longer saw the file that stays. The order is reversed, and a retired version owns nothing whatever its record says. Test: `TestKillAndPowerLossAtEveryWriteOfAMigrationKeepTheFilesOwned`.

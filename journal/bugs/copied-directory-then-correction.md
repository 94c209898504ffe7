# Pollen called its own files the member's after `cp -r`

A model that tested a member's files and wrote none of the code found it. A correction that preceded the hashing of a copied directory paused the member with "was not created by Pollen", and withdrawn files kept their paths.

The record's bit of ownership is cleared when in doubt, and its readers disagreed: a migration abandoned such a file, and a move ignored the bit. Both now use `hasDeliveredFile`, which decides by the contents if the version had finished the file. A copy with new timestamps also keeps the bit if its first and last pieces match.

The simulated history Choice 800401 reached the same line when a power loss undid a record that a killed process had not synced. A start now syncs the directory of every stored version.

Cost: a correction after such a copy may first hash files. Tests: `TestCorrectionBeforeTheFilesAreHashedAgainFindsThem`, `TestKillAndPowerLossAtEveryWriteOfAMigrationKeepTheFilesOwned`.

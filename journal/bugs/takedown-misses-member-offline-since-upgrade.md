# A takedown missed a member that was offline since the upgrade

A model that tested takedowns and wrote none of the code found it. The member confirmed with the film in `.pollen`.

The cause, the fix and the test are those of [retained files without a name](takedown-skips-film-withdrawn-before-upgrade.md).

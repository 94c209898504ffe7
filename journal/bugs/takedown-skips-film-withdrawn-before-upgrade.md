# A takedown missed retained files that it could not name

A model that tested takedowns and wrote none of the code found it. A retained film stayed and the member confirmed, in three cases: a release without digests had withdrawn it, the member had been offline since that release, or the operator had lost its version in a restore.

Retained files were matched by signed digests, which did not exist for these. When a takedown arrives, the member now stores the published version of each pack, and deletes whatever the earlier versions retain and the newest lacks.

Cost: a withdrawal that is undone after any takedown is fetched again. Test: `TestTakedownDeletesRetainedFilesThatItCannotName`.

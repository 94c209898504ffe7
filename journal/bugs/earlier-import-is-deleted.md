# A withdrawal deletes a file that an earlier release imported

Reading the code showed it. Earlier releases stored the same record for downloads and imports. Imports are also recorded by digest, so a table without digests had none.

**Fix.** Pollen computes the digest that a table lacks. At an upgrade, the timestamps that the earlier release stored decide: a download is written after the state directory was created, and renamed afterwards. In four runs of 9608cf5 on one machine, the rename came 12 to 177 ms after the last write. Any other file is an [uncertain import](copied-download-escapes-takedown.md).

Making every file of an earlier release uncertain was rejected: after an ordinary upgrade, each correction would leave the former file visible. So [an import with the timestamps of a download](open-in-storage.md) is still deleted.

**Cost.** In a pack that has imports and no digests, the upgrade hashes each import, and a correction hashes each file that it moves.

**Tests.** `TestFileImportedByAnEarlierReleaseIsKept` and `TestImportWithoutADigestIsKept`.

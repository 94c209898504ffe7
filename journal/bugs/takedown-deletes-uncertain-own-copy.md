# A takedown deletes an own copy that looks like a download

A model that tested the last fixes found it on the real programs. A takedown deleted a member's withdrawn copy that replaced a lost drive.

**Cause.** [An earlier fix](copied-download-escapes-takedown.md) let takedowns delete uncertain files. The histories in each row leave the same disk:

| A download | The member's own copy |
|---|---|
| It is moved by `cp -r`, without `.pollen` or under an earlier release | It replaces a lost drive, or that release has imported it |
| An earlier release's state is lost | It came with a friend's directory of that release |
| The state is lost, and the invitation replaced | It came with the directory of a revoked member |

**Fix.** An uncertain file is an import like any other. Once it is withdrawn, a takedown keeps it, names it in the status and withholds the confirmation. `uncertain` in `imported.json` is no longer read; its digests are also in `digests`.

**Cost.** After a history in the left column, [the member must delete a withdrawn film](open-in-storage.md) before it confirms.

On the real programs, the copy that replaced a drive stayed, and its deletion brought the confirmation. A withdrawn download was still deleted and confirmed after another `--output`, `cp -r` of the directory, `mv` of only its visible files to another volume, an upgrade from 9608cf5, and `mv` to another volume before that upgrade.

**Tests.** `TestOwnCopyThatReplacesALostDriveOutlastsItsTakedown` and `TestTakedownDeletesAWithdrawnDownloadAfterAnUpgradeOrAMove`. The downloads in three tests of the earlier fix now stay, so those cases have become tests of [known issues](open-in-storage.md).

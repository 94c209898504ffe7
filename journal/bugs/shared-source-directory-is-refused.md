# Scheduled packs from one source directory were refused

- **Found by** a model that tested the embargo guards and wrote none of the code.
- **Symptom.** Each pack had its own `film.mkv`, and all were published from one directory. A corrected film of Day 1, Day 3 after Day 4, and another edition at the same time were refused. The message offered `--outside-embargo` only for a file that "is no secret".
- **Cause.** [The guard against a mistyped pack](mistyped-pack-gets-earlier-release.md) takes a common source directory as evidence.
- **Fix.** It exempts a file that replaces one under the same embargo, from its own pack's source directory. The message says that another embargo still encrypts a named file.
- **Second fix.** A new cut whose `--pack` named the wrong one of those packs passed for its correction. The exemption now ends if the source repeats more files of the other pack than of the named one: `TestUnchangedFilesIdentifyAWrongPackInASharedSourceDirectory`.
- **Cost.** A corrected film needs `--outside-embargo` if its pack also takes the other's newer logo and keeps no file of its own.
- **Still open** if the unchanged files do not favour the other pack, since a correction is then the same input: `TestKnownIssueSharedSourceDirectoryHidesAWrongExistingPack`.
- **Still open** for a new pack with no later release. Another film as "Day 3" and a new cut of Day 4's film with a mistyped `--pack "Day 3"` are the same input, and the second opens a film early. `--outside-embargo film.mkv` publishes the film under its own embargo.
- **Test.** `TestCorrectedFilmIsAnEscapeOnlyFromAnotherPacksDirectory`, `TestKnownIssueSharedSourceDirectoryBlocksANewScheduledPack`

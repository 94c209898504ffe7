# Scheduled packs from one source directory were refused

- **Found by** a model that tested the embargo guards and wrote none of the code.
- **Symptom.** Each pack had its own `film.mkv`, and all were published from one directory. A corrected film of Day 1, Day 3 after Day 4, and another edition at the same time were refused. The message offered `--outside-embargo` only for a file that "is no secret".
- **Cause.** [The guard against a mistyped pack](bug-mistyped-pack-gets-earlier-release.md) takes a common source directory as evidence.
- **Fix.** It exempts a file that replaces one under the same embargo, from its own pack's source directory. The message says that another embargo still encrypts a named file.
- **Cost.** A new cut whose `--pack` names the wrong one of those packs passes for its correction, as before that guard: `TestKnownIssueSharedSourceDirectoryHidesAWrongExistingPack`. Counting the other pack's unchanged files as evidence has not been tried.
- **Still open** for a new pack with no later release. Another film as "Day 3" and a new cut of Day 4's film with a mistyped `--pack "Day 3"` are the same input, and the second opens a film early. `--outside-embargo film.mkv` publishes the film under its own embargo.
- **Test.** `TestCorrectedFilmIsAnEscapeOnlyFromAnotherPacksDirectory`, `TestKnownIssueSharedSourceDirectoryBlocksANewScheduledPack`

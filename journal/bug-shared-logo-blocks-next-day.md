# A shared logo blocked the next pack

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Each day's pack had the same logo and its own `programme.pdf`. With one day under `*`, `publish` refused the next day's programme as a possible escape.
- **Cause.** [The check for a mistyped name](bug-mistyped-pack-opens-only-secret-film.md) took any repeated file for resemblance.
- **Failed attempt.** Requiring a twentieth of the other pack's bytes published a new cut in the clear when only its subtitles repeated and `--pack` was mistyped or omitted. A model that tested recovery and wrote none of the code found that, and the change was undone.
- **Still open.** Both inputs have one small repeated file and other contents at a path of the embargo. `--outside-embargo` confirms the programme.
- **Test.** `TestKnownIssueSharedLogoBlocksTheNextPack`, `TestNewCutBesideItsHeldSubtitlesIsAnEscape`

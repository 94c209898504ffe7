# A shared logo blocked the next pack

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Each day's pack had the same logo and its own `programme.pdf`. With one day under `*`, `publish` refused the next day's programme as a possible escape.
- **Cause.** [The check for a mistyped name](mistyped-pack-opens-only-secret-film.md) took any repeated file for resemblance.
- **Failed attempt.** Requiring a twentieth of the other pack's bytes published a new cut in the clear when only its subtitles repeated and `--pack` was mistyped or omitted. A model that tested recovery and wrote none of the code found that, and the change was undone.
- **Fix.** The file at the shared path decides, not the amount that repeats. If a small repeated file is the only evidence, a path is exempt when the pattern is `*`, both files have under a quarter of the size of the pack's largest, and the extension is not that of video, audio, subtitles or an archive. Ignoring repeated files under `*` was rejected, since that opens a short film beside its subtitles.
- **Regression.** A film with a pattern of its own beside `*` no longer identified its pack, so corrected documents were public under a mistyped name. A model that tested the fix and wrote none of the code found that. Under `*`, every large encrypted file of the pack now does.
- **Cost.** A corrected document is public under a mistyped `--pack` if every large file is absent too, or both renamed and changed. Packs that share most of their files or a film, or a logo and the path of a video, still need `--outside-embargo`.
- **Test.** `TestFilmWithItsOwnPatternIdentifiesAMistypedPack`, `TestSharedLogoMakesNoProgrammeAnEscape`, `TestProgrammeIsNoFilmIfItIsTheLargestFileOfAnEmbargo`, `TestNewCutBesideItsHeldSubtitlesIsAnEscape`

# A mistyped pack name published a new cut in the clear

- **Found by** the model that fixed the neighbouring bugs, by reading the code.
- **Symptom.** A correction of an embargoed pack was given `--pack Day3` for "Day 3". Its unchanged files stayed under the embargo, and the changed film was public without a question.
- **Cause.** Across packs, only equal contents were recognized.
- **Fix.** If a pack repeats files of another pack's embargo, a clear file at one of that embargo's paths is a [possible escape](embargo-escape-confirmed-by-yes.md). The path alone is no evidence, since each day's pack may have a `programme.pdf`. [A later fix](mistyped-pack-opens-only-secret-film.md) recognizes a pack in which every embargoed file has changed.
- **Test.** `TestNewCutUnderAMistypedPackNameIsAnEscape`

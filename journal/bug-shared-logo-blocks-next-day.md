# A shared logo blocked the next pack

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** Each day's pack had the same logo and its own `programme.pdf`. With one day under `*`, `publish` refused the next day's programme as a possible escape.
- **Cause.** [The check for a mistyped name](bug-mistyped-pack-opens-only-secret-film.md) took any repeated file for resemblance.
- **Fix.** It takes over a twentieth of the other pack's bytes. Its name, its source directory and most of its files still count.
- **Cost.** A wrong letter in the name goes unnoticed if only a few small files repeat and the source directory differs.
- **Unchanged.** With `*` on both days the logo itself needs `--outside-embargo`: either key would open it, and a small file can be the secret.
- **Test.** `TestSharedLogoIsNoEvidenceOfAMistypedPack`

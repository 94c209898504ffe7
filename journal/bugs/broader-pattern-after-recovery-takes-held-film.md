# A broader pattern took a held film into an earlier release

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** The pack's record was lost. A new `--embargo "*.mkv"` moved the held film under its own key, which was released first.
- **Cause.** A file was not suspected if its own embargo precedes the one with unknown files. That holds only if its own existed in the lost version.
- **Fix.** A file under a new embargo is a possible escape like a clear one.
- **Test.** `TestNewPatternTakesNoFileOfALostRecord`

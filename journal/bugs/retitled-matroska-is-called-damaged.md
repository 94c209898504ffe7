# A valid Matroska film was called damaged

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After mkvpropedit had set a long title, the page said that the organizer had published a damaged film.
- **Cause.** The editor moves Info to the end of the file, and the parser searched only the first 64 MiB. Every limit of the parser counted as damage.
- **Fix.** It follows the SeekHead. A limit or an unknown element makes the wait unknown, and is no damage.
- **Tests.** `TestMatroskaAsEditorsAndMuxersWriteIt`, `TestLimitOfTheParserIsNoDamage`

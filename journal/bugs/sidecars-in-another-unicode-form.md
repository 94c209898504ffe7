# A film from macOS had no poster, description or subtitles

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `Été.mp4` in NFD matched none of its sidecar files in NFC.
- **Cause.** Names were compared in lower case only.
- **Fix.** Paths are normalized once, before any comparison.
- **Test.** `TestFindFilms`, "Unicode forms"

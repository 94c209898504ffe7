# A mistyped pack name opened the only secret film

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A new cut of a pack's one embargoed file was published under `--pack Day5` for "Day 5", in the clear. By the same mistake, a new cut for a jury went to everybody.
- **Cause.** [The earlier fix](new-cut-under-mistyped-pack-name.md) took only repeated encrypted files for evidence, and the audience's check only equal bytes in a new pack.
- **Fix.** Any repeated file makes the embargo's paths suspect. The other pack's source directory, or most of its files, also make its pattern suspect. The source directory of a group's pack needs `--group` under any other name.
- **Test.** `TestMistypedPackIsRecognizedByItsClearFiles`, `TestMistypedPackIsRecognizedByItsSourceDirectory`
- **Later fix.** A name that differs only in spaces, punctuation or letter case also makes the embargo's paths suspect: `TestMistypedPackIsRecognizedByItsName`.
- **Third fix.** With a wrong letter or digit, another directory and no repeated file, the new cut was still public. Now a clear film at the path of one of the embargo's large files is a possible escape, unless it corrects the published pack's own file from the same directory: `TestClearFileAtThePathOfAnotherPacksFilmIsAnEscape`, `TestCorrectionFromItsOwnDirectoryMayShareAPathWithAnEmbargo`.
- **Cost.** A public `Film.mkv` in "Day 6" beside a secret one in "Day 5" is the same input, and needs `--outside-embargo` once. Two tests had asserted that it needs none.
- **Limit.** The path of a file with under a quarter of the largest size is no evidence alone, since every pack may have an `intro.mp4`.

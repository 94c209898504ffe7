# A mistyped pack name opened the only secret film

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A new cut of a pack's one embargoed file was published under `--pack Day5` for "Day 5", in the clear. By the same mistake, a new cut for a jury went to everybody.
- **Cause.** [The earlier fix](bug-new-cut-under-mistyped-pack-name.md) took only repeated encrypted files for evidence, and the audience's check only equal bytes in a new pack.
- **Fix.** Any repeated file makes the embargo's paths suspect. The other pack's source directory, or most of its files, also make its pattern suspect. The source directory of a group's pack needs `--group` under any other name.
- **Test.** `TestMistypedPackIsRecognizedByItsClearFiles`, `TestMistypedPackIsRecognizedByItsSourceDirectory`
- **Later fix.** A name that differs only in spaces, punctuation or letter case also makes the embargo's paths suspect: `TestMistypedPackIsRecognizedByItsName`.
- **Still open** if a letter or digit is wrong, the new cut comes from another directory and [no file repeats](bug-shared-logo-blocks-next-day.md). That input equals a public `Film.mkv` in "Day 6" or "Hall B" beside a secret one in "Day 5" or "Hall A", so any rule that refuses it refuses plain use. `scripts/known_issues/unrecognized_new_cut_is_clear.py` shows it.

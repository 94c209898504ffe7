# A mistyped pack opened a held film at its cancelled time

- **Found by** a model that tested the embargo guards and wrote none of the code.
- **Symptom.** "Day 5" was scheduled and then held. The first command, repeated with a new cut and `--pack Day5`, started a second embargo, which opened at the cancelled time.
- **Cause.** Only clear files were compared with a similar pack. With a lost record, [another fix](lost-record-blocks-new-hold.md) had exempted every encrypted file.
- **Fix.** A file with a release time is compared too, unless the other embargo has an earlier one. If the record is lost, it is a possible escape again.
- **Cost.** [Two such packs from one source directory](shared-source-directory-is-refused.md) need `--outside-embargo` if their large films have the same path. A name with other letters is not recognized from another directory.
- **Test.** `TestEarlierReleaseOfAMistypedPackIsAnEscape`, `TestFileUnderANewEmbargoIsAnEscapeFromALostRecord`

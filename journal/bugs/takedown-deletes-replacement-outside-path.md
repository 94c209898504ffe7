# A takedown deleted a file outside its path

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A wrong trailer was taken down and replaced. Taking down `Press`, which had a copy of the right one, deleted both.
- **Cause.** A file that an earlier takedown had selected protected no contents, even after it was replaced.
- **Fix.** An applied takedown selects only the contents that the file had before it applied.
- **Test.** `TestTakedownSparesAFileThatReplacedATakenDownOne`
- **Cost.** None is known; none was measured.

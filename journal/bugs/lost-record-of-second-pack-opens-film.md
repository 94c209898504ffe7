# A lost record of a second pack opened a held film

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A pack had a copy of another's embargoed film, and got a new cut after the backup. Publishing the same files after the recovery put the cut in the clear.
- **Cause.** Only the record of the embargo's own pack counted as possibly having its files.
- **Fix.** The lost record of any pack counts. If it is the published pack's or the embargo's, each new file is a possible escape, and otherwise [the pack as a whole](cancelled-premiere-blocks-new-packs.md). The path also [keeps its embargo](new-cut-after-withdrawal-is-clear.md).
- **Cost.** While an embargo is unreleased, new files need a confirmation until every pack's record is restored.
- **Test.** `TestLostRecordOfAnyPackMayHaveFilesOfAnEmbargo`

# A renamed film left its embargo after a recovery

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** The backup lacked the pack's record. The film was renamed and published with `--yes`, and members could read it while `publish` printed "Embargo 1: held".
- **Cause.** Contents are recognized by the digests in stored records, and a missing record counted as having none.
- **Fix.** While an unreleased embargo may have files that only a lost record lists, every new file outside it is a [possible escape](embargo-escape-confirmed-by-yes.md), in any pack. Publishing the unchanged files restores the record and needs no confirmation.
- **Test.** `TestOnlyItsNameConfirmsAnEscapeFromAnEmbargo`

# `--yes` confirmed an escape from an embargo

- **Found by** a model that compared the manual with the requirements and wrote none of the code.
- **Symptom.** A large correction needs `--yes`. That also published a renamed new cut of an embargoed film in the clear, and printed no reason.
- **Cause.** One flag confirmed every risk, although only this one cannot be undone.
- **Fix.** `listEscapes` names each new or changed file that may belong to an unreleased embargo which does not cover it. Only `--outside-embargo` with that file or a directory above it confirms that; neither `--yes` nor the prompt does. `--yes` prints what it confirms.
- **Cost.** A correction that withdraws an embargoed file must name its new public files.
- **Test.** `TestOnlyItsNameConfirmsAnEscapeFromAnEmbargo`

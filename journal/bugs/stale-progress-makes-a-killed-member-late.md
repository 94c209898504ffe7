# A killed member was late by the progress of its last report

- **Found by** a model that checked a record of real requests and wrote none of the code.
- **Symptom.** A member was killed just after it had finished the film. The only other file was then taken down, and the member was late with 95%.
- **Cause.** The kernel closes a killed process's connection in order, which counts as an exit. Its last progress was one report interval old.
- **Fix.** A row says when an exit had no last report, and its progress then decides nothing.
- **Cost.** An optional field. A member that is killed before a takedown or a withdrawal is unknown until it returns.
- **Tests.** `TestRowSaysWhetherAnExitHadALastReport`, "is killed" in `TestOutcomeNeedsEvidence`

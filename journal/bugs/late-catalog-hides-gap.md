# A version that arrived late hid an earlier loss of records

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** In one run of a tester's control, a punctual member was late after the only server had lost its state.
- **Cause.** Gaps count from the publication, which the dashboard dated by its own first sight of the version. The wiped server saw it only when a command brought the log, after its gap had ended.
- **Fix.** The publication is dated by the last evidence that an earlier catalog was current.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** None.

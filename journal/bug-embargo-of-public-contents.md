# An embargo accepts contents that are public in another pack (open)

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `publish --embargo` succeeds and does not name the clear copy, which that pack's members can already play.
- **Cause.** Publish looks for clear files that escape an embargo, but does not report the reverse. No fix was tried.
- **Expected failure.** `TestKnownIssueEmbargoOfPublicContentsIsAccepted`

# An open page is lost at a rollback

Open.

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** After a rollback, both tokens of an open page get 403. The member runs on, and starting Pollen again opens a page.
- **Cause.** The former build returns without `POLLEN_PAGE_TOKEN`, and does not know the successor's token that the failed build chose.
- **Rejected by reasoning.** Reusing the failed build's token: the page keeps sending it during the rollback, so a program that takes the port would get a valid one.
- **Not tried.** The parent chooses both tokens, and returns with the second if the child has served the first.
- **Test.** `TestKnownIssueRollbackLosesThePageToken`.

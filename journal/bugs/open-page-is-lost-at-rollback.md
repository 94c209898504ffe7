# An open page was lost at a rollback

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** After a rollback, both tokens of an open page got 403. The member ran on, and starting Pollen again opened a page.
- **Cause.** The former build returned without `POLLEN_PAGE_TOKEN`, and did not know the successor's token that the failed build chose.
- **Fix.** The parent also chooses the token with which it would return. Its own page and the child's both list it among their successors, because the child may crash before the page has followed it.
- **A second rollback** lost the page again, as another tester showed: a build that had returned no longer announced its own parent's token. The variable is now a stack.
- **Rejected by reasoning.** Reusing the failed build's token, or deriving the next from it: the page keeps sending it during the rollback, so a program that takes the port would get a valid one.
- **Tests.** `TestFormerBuildReturnsWithThePageTokenThatItAnnouncedToTheFailedOne`, `TestOpenPageFollowsEachOfItsSuccessors`
- **Cost.** One more variable in the contract between builds.

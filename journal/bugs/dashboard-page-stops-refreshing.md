# One unanswered request froze the dashboard's page

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** By the code, the refreshes ended without an alert.
- **Cause.** The list of members was fetched without a timeout, and awaited before the next refresh.
- **Fix.** Every request has a timeout, and a script error is shown.
- **Test.** `TestPageRecoversFromAnUnansweredRequest`

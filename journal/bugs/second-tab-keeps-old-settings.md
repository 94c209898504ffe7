# A second tab kept the old settings

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** It showed the former limit, hours and location, and offered that location in Change invitation.
- **Cause.** The page did not update those fields after it had filled them.
- **Fix.** Each refresh updates a field whose setting has changed.
- **Cost.** None.
- **Test.** `TestSecondTabFollowsTheSettings`

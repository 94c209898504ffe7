# The page's token is in the browser's arguments (open)

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** On Linux other local users can read a process's arguments, and the token gives access to the member's page.
- **Cause.** `pollen start` passes the whole address to `xdg-open`. No fix was tried.
- **Expected failure.** `TestKnownIssuePageTokenIsInTheBrowserArguments`, on the real program with a substitute for `xdg-open`

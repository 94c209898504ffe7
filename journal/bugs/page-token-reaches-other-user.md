# An open page gave its token to another local user

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** After Quit, another user listened on the page's port, and used the token after the next start.
- **Cause.** A start reused the token whenever the port was free.
- **Fix.** Each start has a new token. Keeping it when a newer build takes over was rejected, because the port is free then too.
- **Cost.** A page that was left open says that it is from an earlier start. Starting Pollen opens a new one.
- **Tests.** `TestEachStartHasANewToken`, `TestOnlyANewerBuildTakesOver`

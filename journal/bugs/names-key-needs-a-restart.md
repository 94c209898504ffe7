# A dashboard read the key for names only at its start

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After an upgrade the file exists only once a command has signed, so a dashboard on another machine had no names until a second restart.
- **Cause.** The directory chose its keys when it was opened.
- **Fix.** A dashboard without the key looks for it at each search, and then reads the log with it.
- **Tests.** `TestNamesAppearOnceTheirKeyIsCopied`
- **Cost.** A second copy of the log's state in memory, until the next start.

# Connections in the listen backlog exceeded the budget and the total

- **Found by** a model that tested the servers under load and wrote none of the code.
- **Symptom.** With 8,000 members arriving in 3 s, a server sent 103% of 1 MB/s in 10 s, and 103.8% of a total of 12 MB.
- **Cause.** An overloaded server leaves connections in the backlog. The kernel had answered them, but they were charged only when accepted, and their resets never.
- **Fix.** The accept loop reads the length of the backlog, charges new entries and reserves their close. Accepting everything at once was rejected: the pool of pending sockets would then evict honest members.
- **Cost.** One system call for each accepted connection.
- **Limit.** Only Linux reports the length.
- **Test.** `TestConnectionsInTheBacklogAreCharged`

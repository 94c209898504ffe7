# A spent total was shown as offline members

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Members had the cause "no partners".
- **Cause.** Servers that have stopped close their ports, and the total was tested only for online members.
- **Fix.** It is the cause of every member that is offline or lacks a source.
- **Test.** `TestSpentTotalIsTheCauseOfMembersThatLookOffline`

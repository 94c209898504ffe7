# After `recover` reinstated a cancelled takedown, members refused every catalog

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The backup had a takedown that was cancelled later. After `recover`, each member that had seen the cancellation ignored new takedowns and versions, while every command succeeded.
- **Cause.** A member accepts no catalog that lacks a cancellation, and the join kept the takedown under its former ID.
- **Fix.** The join keeps the cancellation, and appends the takedown with its paths under the next free ID. That ID is derived, so two joins of the same branches give one takedown. Changing the members' rule would not have reached those of 0.5.0.
- **Test.** `TestMembersFollowARecoveryThatReinstatesATakedown`. The operator histories now require that members follow every entry, which fails without the fix.
- **Cost.** The takedown has a new number, and members confirm it again. At the limit of takedowns it stays cancelled, with a note.

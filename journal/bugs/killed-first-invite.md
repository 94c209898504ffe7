# A killed first `invite` could not be repeated

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** The repeat was refused for having another key column.
- **Cause.** The roster had rows but the catalog no members, so every key looked like one of a new kind.
- **Fix.** The check applies only once a labelled member has been issued.
- **Test.** `TestInterruptedFirstInviteCanBeRepeated`

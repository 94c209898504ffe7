# A repeated `takedown --at 2h` added a second takedown

- **Found by** a model that wrote none of the code, by reading. Another reproduced it.
- **Symptom.** After a kill and a repetition, or an attempt to postpone, there were two takedowns of the same paths. One `--cancel` left the film scheduled, and the earlier time still applied.
- **Cause.** A repetition was recognized by its time, which a time from now changes.
- **Fix.** A time from now is refused if a complete takedown of the same paths is pending for an earlier one. The refusal names it, and still delivers it to the servers. A date, or an earlier time, cannot be a repetition, and adds a takedown as before.
- **Second attempt.** The check ran only before the lock, so a tester got two takedowns from two terminals. It now runs in the transaction too, and there also refuses for a later takedown that the command had not seen (`TestSimultaneousTakedownsWithATimeFromNowAddOne`).
- **Not chosen.** Succeeding without a change would delete the film before the stated time if the operator meant to postpone it.
- **Test.** `TestRepeatedTakedownWithATimeFromNowAddsNoOther`
- **Cost.** A second, later takedown of the same paths needs a date.

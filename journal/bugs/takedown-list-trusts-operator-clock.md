# The list of takedowns trusted the operator's clock

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** On a machine that was a day ahead of the server, a takedown that was 5 h away was "in effect".
- **Cause.** Only the commands that sign [compared the clocks](commands-under-wrong-clock.md).
- **Fix.** The list prints a takedown's time until both clocks have reached it, and warns while they disagree, in either direction.
- **Test.** `TestTakedownListNamesADisagreementOfTheClocks`

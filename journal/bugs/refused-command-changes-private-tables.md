# A refused command left its member or address change behind

- **Found by** the model that wrote the test of every command's refusals.
- **Symptom.** With an `order` that could not be signed, `add-device`, `replace`, `invite`, `address` and `takedown` failed, but had written their private tables. The next command adopted the new member.
- **Cause.** The tables were written before the checks of the signature.
- **Fix.** Their writes are staged until the catalog is signed, and then made in the former order. A second test kills each command with `ptrace` at each of its writes, and repeats it with and without another command in between.
- **Test.** `TestRefusedCommandChangesNoFile`, `TestEveryCommandCanBeKilledAtAnyWriteAndRepeated`, `TestInitCanBeKilledAtAnyWriteAndRepeated`

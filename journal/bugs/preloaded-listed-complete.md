# Members that lacked a film were complete while they decrypted

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A takedown and a release a second later listed all ten members as complete.
- **Cause and fix.** See [the account](missing-output-stays-complete.md).
- **Test.** `TestMemberThatDecryptsAfterATakedownIsNotComplete`

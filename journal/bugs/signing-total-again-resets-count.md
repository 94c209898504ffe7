# Signing a total again reset the count

- **Found by** a model that tested the limits and wrote none of the code.
- **Symptom.** The total was removed, the origins were reordered, and the total was put back. The servers sent 145% of it.
- **Cause.** `apply` named the new first origin's account, which every server takes for a new total.
- **Fix.** The catalog keeps the account of a removed total, and names it again. If the first origin runs with another, `apply` asks for `--new-total`.
- **Test.** `TestTotalThatIsSignedAgainNamesNoOtherAccount`

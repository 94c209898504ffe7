# Revoking a replaced number changed nothing

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `revoke "#1"` and `group --remove "#1"` reported success after member 1 had been replaced, and the replacement kept its access.
- **Cause.** A number selected only its own member, which was already revoked.
- **Fix.** Every command that selects members refuses such a number, and names the replacement. Following it would revoke an honest member whose leaked invitation the operator has just seen in a log. `private/replacements.csv` keeps the link for members without a label; it is written after the catalog, so a kill between the two loses that link but never invents one.
- **Test.** `TestReplacedNumberChangesNobody`

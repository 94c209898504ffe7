# Replacements of two devices were lost in a recovery

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `invite` refused the output of `replace --file`, which has a row for each device, as duplicates. `revoke` then left both replacements valid.
- **Cause.** A list had one row for each address, and a restored label never named a later device.
- **Fix.** Rows of one address with different invitations are its devices. A restored member takes the first device that has no valid member, which also restores the output of `add-device`.
- **Test.** `TestEveryDeviceSurvivesRecovery`

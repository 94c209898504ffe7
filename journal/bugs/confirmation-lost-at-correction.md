# A correction hid the confirmations of a takedown

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Thirty members with slow disks had confirmed a takedown. After the next correction, 11 to 18 were exported as unconfirmed until their next report, due after 4 minutes.
- **Cause.** A member withdraws its confirmation while the next version opens, and restored it without a report.
- **Fix.** Each check of the takedowns now announces a change of status, which causes a report.
- **Test.** `TestConfirmationThatReturnsAfterACorrectionCausesAReport`

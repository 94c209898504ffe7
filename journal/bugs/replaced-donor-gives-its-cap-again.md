# A donor with a new invitation gave its cap again

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It gave 1.09% to 1.37% of the pack with a cap of 1%.
- **Cause.** The sum came from the active ledger, and a new invitation starts an empty one.
- **Fix.** The ledgers of earlier invitations in the state directory count too. If one is unreadable or has recorded a loss, the member donates nothing, as after a loss of its own.
- **Test.** `TestDonationsOfReplacedInvitationsCount`

# A full state disk stopped all trading without a stated cause

- **Found by** a model that tested the core and wrote none of the code. 9608cf5 has it too.
- **Symptom.** With the state on a full system disk and the films on another drive, every session ended, while `status` said "downloading" without a cause.
- **Cause.** Only the store reported storage errors. A failed sync of the ledger just ended the sessions, and three such ends also made the member refuse that partner.
- **Fix.** The ledger keeps its latest error, which pauses a downloading pack in the status, on the page and on the dashboard. Each round repeats the sync, so the error
  ends without a partner too. It no longer counts against partners.
- **Rejected.** Writing the ledger into the reserve file's space would use up what Skip, Remove and Change location need on a full disk.
- **Cost.** None.
- **Tests.** `TestFullDiskOfTheLedgerIsNamedUntilItHasSpace`, `TestFailedSyncsOfTheOwnLedgerRefuseNoPartner`

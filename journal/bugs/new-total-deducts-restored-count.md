# A new total after a recovery was spent at once

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** After a restore and `recover`, a first total was confirmed with what may still be sent. The restored count was deducted from it, and all servers closed.
- **Cause.** A new total reset only an account that had counted an earlier one.
- **Fix.** An unconfirmed total counts as an earlier one.
- **Test.** `TestNewTotalAfterAnUnconfirmedOneStartsFromZero`

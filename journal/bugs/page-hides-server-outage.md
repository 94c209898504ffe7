# The page did not name an outage of the server

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** A member with a partner was told only to wait until others had something to trade.
- **Cause.** The page mentioned the server only to a member without partners.
- **Fix.** It first says that the server does not answer.
- **Cost.** None.
- **Test.** `TestPageShowsEachCondition`

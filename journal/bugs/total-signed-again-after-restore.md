# A total that was signed again after a restore started from zero

A model that tested the operator's tools and wrote none of the code found it. The backup predated the total, and 144% of it was sent.

A first total took the running origin's account without a confirmation. In a directory that has been recovered it now names no account, so the servers stop until `apply --new-total`. That costs one command even if the count is intact, which cannot be told. Test: `TestFirstTotalAfterARecoveryNeedsAConfirmedAccount`.

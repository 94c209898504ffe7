# A shop with a revoked server key confirmed refunds that no server got

A model that tested 0.5.0 and wrote none of the code found it. After `key revoke DIR` the running shop logged a warning, and went on confirming.

**Cause:** the pusher took a refusal of its own key for a silent server.

**Fix:** the shop answers 503 and exits once any catalog that it holds revokes its key. A refusal alone does not end it: it first fetches the signed catalog, so no single server can stop a shop.

**Test:** `TestShopExitsOnceItsServerKeyIsRevoked`, `TestDeliveryHistories`.

**Cost:** The shop is down until its service restarts it, as a server is.

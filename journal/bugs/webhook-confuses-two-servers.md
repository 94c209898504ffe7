# The webhook missed the alert of another server

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One server returned as another stopped. No post followed, so the last one named the healthy server.
- **Cause.** Alerts were compared without their numbers, also those of addresses and of packs such as "Day 1".
- **Fix.** An alert's key has each listed server, pack, takedown and release that it names.
- **Tests.** `TestWebhookTellsServersApartByTheirAddresses`
- **Cost.** None.

# The page hid the alerts of later packs

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It showed a green "on track" while `/metrics` had two alerts.
- **Cause.** The summary had only the shown pack's alerts.
- **Fix.** `/api/summary` has `alerts`, the list that the metrics and the webhook use.
- **Tests.** `TestPageShowsTheAlertsOfEveryPack`
- **Cost.** Each refresh scans the members once for each pack whose deadline is ahead.

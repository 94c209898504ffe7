# With ten packs, each refresh of the dashboard took over 3 s of CPU

- **Found by** a model that tested the limits and wrote none of the code, with real servers and 120,000 emulated members.
- **Cause.** The alerts of every pack need its summary, which each request computed again. Each sale also listed the same audience for every pack.
- **Fix.** From 5,000 members, the alerts of the packs that are not shown are kept for 30 s. Packs of one group share one list.
- **Cost.** Such an alert starts and ends up to 30 s later. Those of the servers are always current.
- **Test.** `TestLargeAudienceGetsTheAlertsOfOtherPacksPeriodically`

# A restarted origin raised a false live alert, and omitted a true one

- **Found by** a model that tested the dashboard and wrote none of the code.
- **Symptom.** It advised a healthy broadcaster to lower the bitrate, and said nothing of a dead one.
- **Cause.** Chunks from the origin's own downtime counted as late, and every alert needed a feed that had connected to this process.
- **Fix.** Only a chunk that is published after the feed has connected can be late. A stored checkpoint of the last 10 minutes counts as a stream on air.
- **Cost.** That age compares two wall clocks, so a broadcaster's clock that is 10 minutes behind still hides this alert.
- **Tests.** `TestRestartOfTheOriginRaisesNoAlertForAHealthyFeed`, `TestRestartedOriginRaisesAnAlertOnlyForARecentlyLostFeed`. The fix was not run on the real programs.

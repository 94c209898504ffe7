# The forecast spent the budget twice

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** For 1 GB to 120,000 members in 2 h it promised 100% with an egress of 6.25 GB, of which the budget allows 3 GB.
- **Cause.** The payload had the whole budget, and control traffic was added afterwards.
- **Fix.** The first copy gets what control traffic leaves.
- **Limit.** A join is taken to cost 30 kB. Without a rate probe, as at so low a budget, it costs less, so this errs low.
- **Test.** `TestControlTrafficSharesTheBudget`

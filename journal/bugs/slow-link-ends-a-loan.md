# A slow link between servers ends a loan (open above 2.3 s)

- **Found by** a model that ran [120,000 members](../failover-at-size.md#120000-members-until-470-s), where a host withheld half of a coordinator's cores.
- **Symptom.** Above a round trip of 1.65 s the coordinator fell to its base share, which was half of what its members needed.
- **Cause.** A loan lasts 4.8 s from its request, but the next request waited 1.5 s from the answer. So it had to cover two round trips and that pause.
- **Fix.** The pause ends 2 s after the request at the latest. Counting all of it from the request cost the origins 1% under bursts, and failed their test once. A loan now lasts up to a round trip of 2.3 s (calculated; 2 s is tested).
- **Still open.** Overlapping requests would reach 3.3 s, but the origin takes each request as following its previous answer. A longer term would keep a restarted origin from its budget for as long. Neither was built.
- **Tests.** `TestLoanOutlastsARoundTripOfTwoSeconds`, `TestKnownIssueLoanLapsesAtARoundTripOfThreeSeconds`

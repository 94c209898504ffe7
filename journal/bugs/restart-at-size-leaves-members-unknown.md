# A restart of a large server left every member that had quit unknown

- **Found by** a model that tested the limits and wrote none of the code, as a lead: `pollen serve` with 120,000 records and ten packs restarted in 9.3 and 13.5 s.
- **Cause.** Over 10 s without a coordinator is an outage, in which a member that had quit may return, finish from its partners and quit again.
- **Fix.** A member whose announced exit lacked more than 10 Gbit/s gives in the outages stays late. After 13.5 s that is every one below about 60% of 48 GB.
- **Rejected.** 1 Gbit/s, which came first: a member has been measured at 303 MB/s. A longer allowance for every member: one that lacks a single piece would be wrongly late. A faster start: a reboot takes longer anyway.
- **Left.** A member that had quit with more, or was killed, is still unknown until it returns.
- **Tests.** The two rows "before an outage" in `TestOutcomeNeedsEvidence`

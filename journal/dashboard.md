# The dashboard's data

## Adding up coordinators

The dashboard must count each of 120,000 members once, although members move between coordinators and coordinators
restart empty. Totals per coordinator would be tiny, but they count a member twice after a failover, lose the members
that completed and left, and cannot answer a lookup. So each coordinator sends `serve` the rows that changed, in steps
of 1% of progress, over the link that already joins the shards, and only `serve` stores them. An offline row never
overrides an online one or a completion, because a coordinator repeats its old rows on every new link.

Each request walks all rows; there are no incremental aggregates to keep right. With 120,000 members on a busy machine
(`BenchmarkFestival`) a summary took 46 ms, a search 34 ms and the CSV export 320 ms, so no cache was added.

## Metrics without the Prometheus client

Members and servers share one binary. In a test program, importing `promhttp` instead of only `net/http` raised
anonymous memory at startup from 0.88-0.97 MB to 1.34-1.42 MB, which every member would pay. The text format takes
20 lines, and a test reads the output with Prometheus's own parser.

## The estimate for the deadline

The first estimate counted only online members, at their mean rate since they connected or else their uplink's. It missed a
fall in the rate, and a budget too low for the first copy. Members now report their download rate, and a coordinator passes
it on when it crosses a power of two.

Observed hours alone cannot be right a quarter of the way into `households`: nobody has switched off by hour 9, and 23% have
not joined. So what has not been observed is drawn from the household audience. That is the scenario's own distribution, so
the figures below test the method, not the assumption. Simulation of 600 members, feeding the dashboard every 36 minutes:

| Seed | After 9 h | 18 h | 27 h | Outcome |
|---|---|---|---|---|
| 1 | 84.7% | 85.5% | 86.5% | 86.7% |
| 2 | 85.7% | 85.7% | 86.3% | 86.8% |
| 3 | 85.0% | 84.5% | 85.7% | 86.5% |

# The dashboard with 1.2 million members

## Problem

A summary walked a map of all reports under the mutex that reports need, and a browser asks for one every few seconds. The export built every row twice in memory.
A save encoded all records under the same mutex.

## Options

| Option | Why not |
|---|---|
| Counters that each report updates | A member's status depends on the time, the catalog and the pack that is asked for, so each would need its own invalidation |
| A cached summary | It hides the cost, and the figures would lag behind the search |
| A mutex for each block of records | No copies, but the verdict and the takedowns follow links between members, across blocks |
| **Immutable records in blocks of 1,024, copied on write** | Chosen. A snapshot copies 1,172 pointers, and each report costs one more allocation |

## Measurements

`go test ./internal/operator/dashboard -run '^$' -bench Requests`: synthetic reports in random order, 5% revoked, four cores of a quiet machine,
three alternating runs.

| | Before | After |
|---|---|---|
| Summary | 2,093-2,287 ms | 173-192 ms; 113-117 on eight cores |
| Summary after the deadline | 5,264-5,579 ms | **211-248 ms**; 134-139 on eight cores |
| Search by text | 361-432 ms | 9-11 ms |
| Filter by cause; by outcome | 2.3 s; 5.3 s | 116-146 ms; 174-184 ms |
| Export | 6.3-11.3 s, 2,071 MB allocated | 1.8-2.1 s, 35 MB |
| Time under the mutex | Most of the above | 0.02 ms |

Snapshots, dense blocks and four workers gave 257 ms, and 509 ms after the deadline, on a busy machine. The profile then showed three dependent cache misses
for each member: its record, its map of periods and their list. A slice in place of the map, and a short loop that touches a block's records before they are
assessed, gave 302 ms after the deadline on the same machine. Before the deadline their gain was within the noise.

What remains is about 0.6 µs for each member, of which a fifth is that loop and the rest is spread over the assessment. The export is one goroutine.

Takedowns and embargoes count members by their reported mask, and verify each distinct mask once, so their number adds nothing for each member.
The export takes a new snapshot for every 16 blocks, because a slow client would otherwise keep a second copy of every record alive.

Not changed: the estimate of what uneven swaps gain takes up to a second whenever its cache expires. A save takes about 5 s and 325 MB, now outside the mutex.
Losing a coordinator still walks all records under it.

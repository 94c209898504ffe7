# A reserve for retransmissions

## Problem

The kernel retransmits without asking, and the limiter charged that afterwards. After most links had failed for 3 s, a server sent 102.7% of its budget
([budget](bugs/partial-outage-exceeds-budget.md)) and 101% of a small total ([total](bugs/outages-exceed-total.md)). Before Linux 4.19, which lacks `tcpi_bytes_sent`,
retransmissions were not charged at all: 102-104% at 5% loss.

## Options

| Option | Idea |
|---|---|
| None | As before |
| Slack of 150 ms | Unacknowledged bytes displace tokens. It halved the rate at 300 ms in an earlier attempt |
| Slack of 450 ms | The same with a refill of 95%. It still caps the bytes in flight, and nothing stops a second retransmission |
| History | Keep the counts of the last window. Admit a write only if every interval that ends now could take all unacknowledged data again. Reset a socket whose retransmissions use that room. Chosen |

A fixed slack must be sized for the longest path and is paid on the shortest. With the history, a rate x needs x × (window + round trip) ≤ 99.5% of the
window's budget, so the cost follows the path. The bound never falls, so room that was left for a retransmission is still there later. Checking
only the last window would not do: an interval of 1.1 windows can hold the bucket's burst besides.

## Cost

`BenchmarkBudget`: real sockets through the lab's delay line, 40 receivers that acknowledge each piece, 33 s, one run each, on four cores shared with up to 14 other runs.
Each cell is the mean, and the worst interval, in percent of the budget by the kernel's counters.

| Budget, round trip, fault | None | Slack of 450 ms | History |
|---|---|---|---|
| 2 MB/s, 30 ms | 98.0, 98.1 | 95.0, 95.3 | 98.0, 98.6 |
| 20 MB/s, 30 ms | 98.0, 98.8 | 95.0, 95.9 | 98.2, 98.6 |
| 2 MB/s, 300 ms | 98.0, 98.8 | 95.0, 95.8 | 95.8, 97.4 |
| 20 MB/s, 300 ms | 98.0, 98.8 | 95.0, 95.9 | 95.7, 97.0 |
| 2 MB/s, 600 ms | 98.0, 98.8 | 58.6, 59.2 | 92.4, 95.4 |
| 2 MB/s, 300 ms, 1% loss | 98.0, 98.8 | 88.9, 94.5 | 95.3, 97.2 |
| 2 MB/s, 100 ms, 24 links down half of the time | 97.8, 98.9 | 95.0, 96.1 | 96.6, 97.7 |
| 2 MB/s, 300 ms, the same | 98.0, 99.2 | 29.9, 72.1 | 91.9, 94.4 |

The history reset no socket in any of these. The fixed slack collapses in an outage, because dead sockets hold it.

**Not reproduced on real sockets.** Neither this benchmark nor two lab runs of bf0ac614 with 24 of 40 members cut off (98.9% and 99.1%; 98.3% and 96.5% with the history)
exceeded the budget. The excess needs the retransmissions to fall at the end of a saturated window. Wrong guess: that senders without receipts would show it. Their stalled queues block the others (85% mean).

## What each part gains

`TestEveryWindowHoldsWithRetransmissions` models a kernel that retransmits everything at random instants, half of its 20 seeds without byte counters. Worst interval:

| Variant | Share of the budget |
|---|---|
| Neither history nor resets | 101-135% |
| History without resets | 101-111% |
| Both | at most 100% in every seed |

The same reset keeps a total: ten retransmissions of all data gave 512% of it without resets, and at most 100% with them. A stopping process now resets sockets that still have unacknowledged data after half a second.

## Older kernels

`tcpi_total_retrans` and the ioctls for the send queue exist in every kernel that Go supports. Each retransmitted segment is charged at the full segment size,
separately from the advance payments, whose surplus would otherwise hide it. With the statistics cut to 200 bytes and 5% loss, a real server stays within 100%.

## QUIC

Servers never start QUIC, so it needs no accounting. `TestServerAnswersNoQUICHandshake` fails if that changes.

## What remains

A reset takes a system call, so the guarantee needs the process to run between two retransmissions of the same data. It polls every 20 ms. For any finite reserve there is a
pause, such as SIGSTOP or swapping, in which the kernel retransmits more: `TCP_USER_TIMEOUT` limits time and not bytes, and ends nothing while the peer acknowledges a little.
Only a quota in the firewall would do, which needs root. `TestLimitKernelOfAFrozenServerExceedsTheTotal` keeps that case. Windows and macOS have counters of their own, which were not used because nothing here can test them.

# Writing each mechanism once

A review by a model found five reconnect loops, five send queues, six close-and-replace notifications and two indexed
heaps. A search for repeated text finds none of them, because each copy was worded differently: its 60 best matches were
almost all import blocks, struct fields and command definitions.

| Mechanism | Choice | Rejected |
|---|---|---|
| Reconnecting | `wait.Retry` and `wait.Backoff` | `cenkalti/backoff`, not tried: the callers need the failure count, a delay that depends on the swarm's size, and seeded jitter |
| Send queue | `outbox.Queue`; the caller decides what an overflow means | A channel and a goroutine per session, of which a coordinator has 120,000 |
| Change notification | `wait.Broadcast` | |
| Indexed heap | `indexheap.Heap` on `container/heap` | A map from element to index, which adds two look-ups to each exchange of elements |
| File table before data | `manifest.ListMissingPieces` | |
| A viewer's dial rate | `rate.Limiter` with an explicit time | |

## Wrong guesses

**That `rate.Limiter` could replace the live seeder's bucket.** That bucket is four lines of logic. Its burst is fractional,
and a new rate applies to the time since the last call. A limiter that started full granted pieces to 257 viewers where
the test expects about 250. One that started empty sent no seed in the instant of its first call, which failed two
tests. The adapter was longer than the bucket, so the bucket stays.

**That `catalog.Holder` and `metadata.Cache` were the same thing.** A server keeps every conflicting catalog, so that it can
report the conflict. A member keeps one, and replaces it only by a catalog that supersedes it, so that it never
loses a revocation. The rule that they share, `Catalog.Supersedes`, is written once. The coordinator now passes the
decoded catalog from one to the other and does not verify it twice.

**That this would remove 300 to 400 lines.** The copies were 3 to 60 lines each, and the shared versions with their
documentation are longer than all the copies together. The gain is one tested implementation of each.

## Check

`pollen-lab sim scenarios/live-200.toml` (simulation, 200 viewers) gives the same figures before and after the change of
the heap and the dial limiter. For seeds 1 to 3: 2.310, 2.302 and 2.300 origin copies, and 183, 186 and 183 granted pieces.

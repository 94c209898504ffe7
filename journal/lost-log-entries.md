# Telling a lost entry from the end of the log

**Problem.** A reader stopped at the first absent index. Three places checked the head, each in its own way, and none looked beyond it. A lost object then shortened the log silently, and the next write went into the gap.

**Invariant.** Nothing is appended unless the storage has the known head and no later entry.

| Option | Result |
|---|---|
| Read further indexes | Any window misses a longer gap |
| List the directory of entries | Up to 10,000 names, which is ten pages from a bucket, and it misses a gap that ends in the next directory |
| An object that names the head | It needs overwrites, and a failover rolls it back too |
| List what follows the head (`start-after`) | One request with an empty answer. Chosen |

`changelog.Reload` sends that listing, the read of the head and the poll at once, so the shop has as many round trips to the storage as before. An entry that was listed but not read may be new, so it reads once more before it reports a gap.
A chain with summaries has gaps on purpose after a transfer or a repair, so an error with a known head falls back to a first read, which follows the hints.

Only `recover` repairs. A command could do so safely too, but a bucket that loses objects in the middle is worth an error that somebody reads.

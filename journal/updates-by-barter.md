# Updates by barter

The only way to fix an installed program was `min_client_version`, which pauses everybody until each reinstalls by hand. A build has 30 MB, so sending it to 120,000 members
from a server would cost 75 copies of the pack. [updates.md](../docs/design/updates.md) describes the result.

Real figures are from `scripts/exercise_update.py`, on 4 cores of a busy machine, which 200 members saturate. "Copies" are of the compressed build, 11.5 MB.

## What is traded

| Option | Result |
|---|---|
| A named pack in the catalog | Not built. It would appear in the member's output, the verdict, takedowns and the forecast, each of which would need an exception |
| A small store and swarm of its own | Not built. It would repeat the picker, the partner set, rescue and crash safety |
| **A pack that only the origin and the updater list** | `download.Open` and `originclient.Run` work unchanged, in a directory of their own |

gzip makes a build 2.6 times smaller, and so every transfer. A delta from the running build could save more, but members run different versions, which would split each platform's swarm.

Packs take turns, and a build could have taken one. But then a slow rescue for a rare platform, or an origin without the files, would stop the main job. So a build runs beside the pack.
A pair has one session, and in a small swarm every pair is already trading the pack, so a build's session has to replace a pack's.

| Uplink, 200 real members | Half | 99% | Copies | Last pack |
|---|---|---|---|---|
| Shared equally with the pack, seed 1 | 154 s | 284 s | 1.17 | 431 s |
| **The build's blocks first**, seed 1 | 124 s | 190 s | 1.38 | 422 s |
| The same, seed 3 | 133 s | 206 s | 1.38 | 414 s |
| The same, seed 2, with tests on the same cores for two minutes | 231 s | 325 s | 1.24 | 561 s |

The first row is one run, so the gain of a third is indicative. The links alone need 46 s for the median member and 92 s for the slowest; the downloads took 90 and 175 s with no idle CPU.
The last one or two members restart after the others have finished, and wait for the cohort at 240 s.

## Members that arrive later

An updated member has the build but needs none of it, so the trade rule keeps it from uploading. It could pay for pieces of the pack with pieces of the build, but a swap has one content in the ledger's
format, and a member with a complete pack still could not help. That was not built. Instead late members wait for each other.

| Eight simulated members, 10 s apart | Copies |
|---|---|
| Each asks the origin at once | 8.26 |
| **All ask at the next multiple of 2 minutes** | 1.18 |

The first version admitted members during 20 s of every interval. After a change of the wire version, 30 real members then cost 3.33 copies: the first to poll took a whole copy in 6 s, before the second had heard of
the release, and five missed the window. Now only the first cohort has a window, and only for members that a catalog tells at once.

Not measured at 120,000 members. By arithmetic, their first pieces and handshakes cost 2.4 GB, or 0.05 copies of the pack, and a platform with a member in every cohort 8 GB a day.

## Stopping a bad build

The servers cannot sign, so a stop that needs no operator has to be theirs.

| Option | Why not |
|---|---|
| Announce a halt after the first failures | A cohort finishes together, so most of it has tried the build before a report arrives |
| The first failure halts | One liar, or one virus scanner, would stop every release |
| Only the dashboard's coordinator decides | Members of the others would depend on its link. Each shard is a random sample, so it can decide alone |
| **Permits that grow with successes** | Chosen. They cost about four restarts in a row for 200 members, mostly while the slower ones still download |

## Across wire versions

| Option | Why not |
|---|---|
| Update the members before the servers | Strands every laptop that is off until the servers change |
| Keep serving the former wire version | Each release would carry all earlier ones, including the catalog, whose member sets have had three formats |
| **A third ALPN name with 17 frozen messages** | Chosen. The rollout has its own signature, so it travels without the catalog. Stand-ins already introduce members that have no coordinator |

Members of one old version trade with each other in their own, so no trading message is frozen.

## What testing found

- 3 of 400 seeded histories failed, for two causes. A member deleted a build whose file did not match, and so fetched it again at each restart. Another had deleted a superseded build, could not save the newer catalog on a full disk,
  and began the old build again. It now keeps a refused build, and starts none before a coordinator has answered.
- With a full disk beside the program, the cached verification cleared the error of the staging, so the disk was filled again every few seconds.
- A build without the release key passes its first start and can never be updated again, so `sign` now looks for the key in the file.
- Nine builds add 1.9 kB to the catalog, which takes a new member's first one over the 2 KiB from which it is fetched from other members.
- A crashing build cost 200 members 2.78 copies before all had halted, spread evenly over them. The cause was not traced; the origin may take the pieces of halted members for lost.

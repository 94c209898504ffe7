# Independent check of corrections, restarts and a lost origin

A model that wrote none of this code checked the promises where delta transfers, replaced files, the fast restart and a lost origin meet faults.
All runs were real processes on four shared cores of an overloaded machine, on e8d88784 and, after the fix below, 992ad9e2. The scripts were throwaway ones that share no code with the product.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| "Complete" is true, and a named file has published contents | 40 swarms of six members. Each had seven corrections of three films of 14 MB, remuxed by ffmpeg and mkvmerge, renamed or exchanged, a few seconds apart, so members were several versions behind. 929 kills, pauses, cut ports, full disks, wipes and kills of the server. The outputs were hashed 8,638 times, 2,063 of them while complete | No violation. Every member ended with the right files and no others |
| A restart keeps every piece, and serves no damaged one | 12 swarms of eight members, with a kill every few seconds. 269 partial or finished files were damaged meanwhile, with their times restored. The origin was killed, a film corrected, and the origin restarted 40 s later | No ban, no false "complete", and no loss in 123 restarts without damage. All completed |
| Pair bound | Each member's balances from its trace, in both sets; wiped members only by the audit | At most 2 |
| Budget | The kernel's counter over every 10 s of the second set | At most 0.99 |
| The former film stays usable, and a member's own data stays | 45 cases of one member in mid-correction: a takedown (scheduled, offline, on a full disk, in a pack that is not current, after leaving its group), an embargo, an undo, 19 further corrections, renames, skips, edits, links, a copied directory and damaged lists | One fault, below |
| A correction costs about what changed | Subtitles for a film of 13.7 MB, also with a damaged base, and with the state of each of the four releases | 0.19 to 0.26 MB |
| A confirmed takedown leaves only owed pieces | A search for the film's bytes in the first set | Confirmed within 61 s. Up to 0.9 MB stayed, which the ledger's open swaps explain. The confirmation [now waits](bugs/owed-piece-outlasts-confirmation.md) for those |
| All, by the audit | `every-fault` with 30 members, `check-power`, `proxies-40`, `live-faults`, and `symmetric-40` with a crashed and a wiped origin; `exercise.py` from bf0ac614, and `exercise_embargo.py` | No violation |

Four more swarms of the first set and two of the second passed on 14e4f625.

Before its confirmation a member can keep a whole taken-down film for a minute, and says so. The first version of the search did not wait for that, and failed in five swarms.

## Fixed: a former film paused another pack

A member was fetching a correction when a pack with an earlier deadline appeared, which fitted only without the former film. It paused with "not enough disk space" until
the correction had finished. Before replaced files kept their paths, that film was retained, and any pack could reclaim it; now only its own pack's need released it.
Each store now asks whether any pack lacks space. `TestReplacedFileYieldsItsSpaceToAPackWithAnEarlierDeadline` failed before that.

A member that has left the pack's group keeps the former film, like its other files.

## A takedown during a correction

A takedown of an unrelated film deletes the former copy of one that is being corrected, because the operator [cannot name](../docs/design/storage.md#takedowns) every withdrawn version. Another audio track then cost 11.8 MB instead of 1.7 MB.
Keeping the base would delay the confirmation until the correction ends, which has no bound. The behavior stays, and the manual now states it.

## An origin that is lost before the handover

`origin-lost` ran nine times with 40 members, whose first finished after 19 to 24 s.

| Origin killed at | Complete |
|---|---|
| 25 s | 100% twice |
| 14 to 20 s | 100% in three, 97.5% in three, and 12.5% in one (seed 72, at 18 s) |

In that run the five fastest held 75% to 80% at the kill, under the [handover's](lost-origin.md) 85%. They gave about 650 more pieces to slower members, but left with 10 of 1,242, and the other 35 members waited for an origin.
The ten lay within 120 consecutive pieces. `AddUnheld` samples whole words of the bitmap, which may pick a piece in such a cluster less often; that guess was [wrong](lost-origin.md#two-hops-of-knowledge).
No data is lost and no status is wrong, but the runbook said that the others finish whenever the origin is lost. It now says when. The failure is random, so it has no expected failure.

## Earlier bugs

On e8d88784, 186 of the 198 scripts that reproduce earlier bugs passed. The other twelve are exactly those [whose contract changed](replaced-reproductions.md). The four that offer `pollen/3` pass with `pollen/4`,
the four that publish without a declaration are refused for that reason, and `second_suspend_counts_unfetched_as_on_time` counts segments that were released on time to an external player which did not fetch them.

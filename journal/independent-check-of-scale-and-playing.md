# Independent check of scale and playing

A language model that had written none of the changes since fd83e249 listed what the README and the manual promise, and used the new
features together. All runs are real processes on one machine with 32 cores and a load average of 115 to 675, so no time here is a measurement of speed.

```sh
scripts/exercise_together.py bin/pollen /tmp/together 10116 [OLDER_POLLEN]
bin/pollen-lab run scenarios/check-together.toml --seed 10122
```

The script has 24 of 60,000 invited members, two origins and four coordinators on 2 MB/s, uneven swaps, an edition and an embargo. Once a second it kills or pauses
a member or a server. Meanwhile it corrects a film, which suspends the edition, takes down a public and an embargoed one, revokes two members and releases the key.
Seven readers request random ranges, also from outdated addresses.

## Runs

Every run is listed. All 22 unrevoked members completed in each run of `exercise_together.py`.

| Run | Commit | Seed | State written by | Result |
|---|---|---|---|---|
| `exercise_together.py` | 8d2a57c6 | 10111 | | **Failed** by findings 1 to 3 |
| | 8d2a57c6 | 10112 | fd83e249 | **Failed** by 1, 2 and 4 |
| | 8d2a57c6 | 10113 | bf0ac614 | **Failed** by 2 and 4 |
| | e31e5d7b | 10114 | | Passed, in a version that did not search spools |
| | 82fe8ae0 | 10115 | bf0ac614 | **Failed** by 6 |
| | 82fe8ae0 | 10116 | | Passed |
| `check-together.toml`, 48 members | 8d2a57c6, e31e5d7b | 10121, 10122 | | No violation. 92.5% and 95% of the feasible members complete; 94% and 98% of all hold the pack or its edition |
| `exercise.py`, with a live stream | 8d2a57c6 | 10101, 10102 | bf0ac614, fd83e249 | Passed; 23 of 23 complete in each |

## Promises

| Promise | Evidence |
|---|---|
| Every served byte is right, and an address serves one version | 13,709 responses, none wrong |
| A film under embargo and its edition have no address, and nothing readable on a disk | None before the release, in 21,100 searches in all |
| A taken-down film and its edition are neither served nor left | No response and no named file after a member's confirmation. Owed pieces stayed for 5 minutes (finding 2, [fixed](bugs/owed-piece-outlasts-confirmation.md) since) |
| "Complete" is true, and an edition does not set it | 5,636 reports matched the files by hash. The dashboard's complete members had the three films that never changed |
| Pair bound | At most 2, with fragments and donations |
| All servers together keep the budget | The kernel's counter reached 96.1% of a 10 s window, and 96.7% in the lab |
| A revoked member stops within 2 minutes | Within 5 s of the command's return, 12 times. Each had a coordinator; an audience this small does not test the spread of a delta |

Throwaway scripts checked these, with no fault found. The first two ran on 8d2a57c6, and the third on e31e5d7b.

- **Directories of bf0ac614 and of fd83e249**, stopped during the download after a revocation and a takedown. No piece was lost. With every server off, members traded from the
  former catalog and address book. The coordinators' former device records proved the one wipe and no other loss. The revoked member exited, and all nine others completed.
- **Takedowns reach the edition** of a member that is complete but still plays the small film, chose `never`, skipped the pack, or was off. So they do after a rename, while
  the edition is suspended, and by a schedule with no server running.
- **An open response** ends at a correction or takedown after the 4 MB that the sockets held, and continues across a rename. A finished file that was overwritten ahead of the reader,
  with or without a new modification time, was served with the published bytes.

Not checked: other screens, the ceremony, NAT, loss of power, full disks with the new features, and any audience above 48.

## Findings

None is a loss or a wrong answer of the product.

1. The script assumed that a pack's versions are consecutive, but an edition takes numbers from the same sequence. So it never evaluated "complete".
2. Four to six members in each run still had one to four pieces of a taken-down film after confirming, in a spool or a partial file. The manual exempts pieces that are owed to a partner.
   Six such members were restarted without any server: all had them after 300 s, and none after 330 s. The script now waits that long, and exempts no file.
3. One member ended by SIGHUP in the second in which the shell that had started the script exited. Pollen sends no such signal. Later runs used `setsid`.
4. No barter ended in a whole piece, because the newcomers were given pieces of the first copy meanwhile. They now join later, and the script requires swapped fragments.
   The last two runs swapped 6,231 fragments and assembled 52 pieces.
5. In both lab runs a tenth of the members waited over 78 s online for a first piece, and the last up to 179 s. The cores were saturated and members crashed, so the cause is not established.
6. After the key's release, two members had readable bytes of the cancelled film in a partial file, until the pack was published without it. bf0ac614 had laid that pack out, so the film's last
   piece also starts the released premiere. One member's trace was read: it held no other piece of the film. That is the [limit](../docs/manual/limits.md) for earlier layouts, and no run with today's layout showed it.
   The script has no exemption for it, so a run from bf0ac614 can fail.

## Replaced tests

| Change | Verdict |
|---|---|
| `TestPageCoversAQueuedPack` became `TestPageListsAQueuedPackExceptForItsEmbargo` | It keeps every assertion. But its search for "Day 2 Premiere" could not have matched the hidden `Day 3/Premiere.mp4`, so a listed embargo would have passed. The file now has a name that matches |
| `mayWriteOff` accepts `mayAwaitFragment` | As strict for every pair that requested no fragment, which covers all former histories. **Looser for a pair with one interrupted entry swap**: any later write-off or refusal of that pair is excused, of any size, as with the other causes. The audit's pair bound and exposure limit still apply |

# The first start of a new build

[Updates by barter](updates-by-barter.md) bring a member a verified file. It must become the program, although it may crash at its start,
the computer may lose power at any moment, and the ledger may never go back. [The design](../docs/design/updates.md#installing-a-build) is the result.

## What a rollback can mean

| Option | Why not |
|---|---|
| Replace, start, and count failed starts in the new build | A build that panics in `init` counts nothing, and a desktop start has no supervisor |
| A launcher that watches the real start, and puts the old build back | By then the new one may have converted the ledger or swapped. The old one refuses the format, and a restored copy breaks the pair bound |
| Run `--version` or a self-test first | It misses what most often differs between two starts: the conversion of this member's state |
| A real start on a copy of the state | The state names the output directory and holds partial files, up to 48 GB. A copied ledger is also, by design, an unconfirmed one |
| **A real start on an overlay, without a network** | Chosen. It cannot see a fault that needs a server or a partner |

The overlay is 380 lines, because a member already takes its disk and its network from `host.Host` for the simulation. A model test compares it with the simulated disk,
and two tests compare a member's directories before and after a trial, one of them with the state of 0.1.0, which the trial converts in memory.

The member stops for the trial. Beside a running member, the trial would read files of different moments, and one false failure is permanent and counts towards a halt.

## Whose failure it is

A trial can fail because memory is short, the drive is unplugged, or Ctrl-C has reached the process group. Sorting exit codes and signals would be a guess.
Instead the running build makes the same trial, and the new one is rejected only if that passes. The timeout counts 60 steps instead of reading a clock, since Windows' clock includes a suspend.

## The library

| Library | What its source does |
|---|---|
| `creativeprojects/go-selfupdate` 1.7.1 | Renames the program away and then the new file in, on every system, so a crash between the two leaves no program. It syncs nothing, and ignores the error of `Close` |
| `google/renameio` 2.0.2 | Excludes Windows by a build tag |
| `natefinch/atomic` 1.0.1 | `ReplaceFile` is one rename, with `MOVEFILE_WRITE_THROUGH` on Windows. `WriteFile` does not sync the directory |

The replacement is `atomic.ReplaceFile`, between the syncs of `platform/disk`. That also lets the simulated disk crash at each step.

Windows replaces no file from which a process runs. The usual remedy is the two renames above. Here the accepted build stays beside the program, which starts it.
That alone would do, but the firewall's permission belongs to a path. So a build without a console, for which nothing waits, copies itself over the program once that has exited.
The console program stays a launcher, since the terminal waits for it.

## Measurements

Real processes on loopback, one member, three cores of a busy machine, and a program of 30.6 MB. Each figure is from one run.

| Case | Result |
|---|---|
| Good build, 6,000 files | 2.0 s from the member's stop to `complete` in the new build, with the same process ID. The trial takes 1.1 s, of which 1 s is its minimum |
| Panic in `init` | Rejected in 1.1 s, nearly all of it the old build's trial |
| Panic after the store has opened | Rejected. A self-test would have accepted it |
| Hang in `Peer.Run` | Rejected after 61 s, in which the member traded nothing |
| SIGKILL, and SIGTERM, during that hang | No process left, and no failure recorded. SIGTERM took 20 ms |
| The server killed during a trial | Accepted |
| 14 kills at random moments of three updates | The program was always one of the signed files, and each update finished |
| A kill with 6.1 of 11.6 MB downloaded | The first status with any progress afterwards had 7.1 MB |
| `Start Pollen.exe` under Wine, unpacked and as the copy that starts at login | Each file replaced itself. Both older programs then started the newest |

## What failed

- `pollen start` panicked at its first trial, because its installer had no logger. Every test of the package passed, and so did `pollen join`. Only the test with real builds and a browser showed it.
- "No update interrupts the stream" was first "while it is on air". A real broadcast restarted its viewer 2 s after the last segment was published, while a player is at least 12 s behind. Two quiet minutes now follow any playback.
- A film played at the address of `pollen files url` did not count as playing, since only the library's page recorded that.
- Of two members with one program, the one that found the lock taken kept saying "postponed" after the other had rejected the build.
- That member also treated the lock as a disk error, and its retry delay made it miss the first cohort of the next release, in 1 of 4 runs. Staging now waits for the lock, and a new rollout ends the delay.
- The first design stored the staged build's description, so that a restart could try it at once. That would have tried a build whose rollout was halted meanwhile. Keeping it in memory removed the file and the case.

## Limits

- A trial shows no fault that needs the network. [A probation](probation.md) follows it.
- Members that share a program each report its failure, although only one has tried it.
- On Windows, `pollen.exe` stays old while only `Start Pollen.exe` runs the member. Its other commands may then refuse the converted state.
- No real Windows, antivirus program, loss of power or systemd has run an update. Under systemd the process ID stays, which the tests check.

# The time of `go test ./...`

## Problem

It took 12 min 41 s, and 2,980 s of CPU time. The target is 5 minutes on 8 cores, which allows 2,400 s with compilation.
All figures are single real runs, pinned to cores of a busy machine: its load average was 40 to 190, and other work shared those cores.

| Package | Wall time | CPU time | Cause |
|---|---|---|---|
| `cmd/pollen` | 651 s | 580 s | 397 s in serial tests, most of which set `HOME` and so could not call `t.Parallel`. The others wait for processes |
| `systemsim` | 566 s | 1,460 s | Hundreds of seeds. It also starts late, because packages start in alphabetical order, eight at a time |
| `live/viewer` | 165 s | 82 s | A browser plays a stream in real time |
| All others | up to 129 s | 740 s | |

## Changes

| Change | Effect |
|---|---|
| A test that sets variables runs in a child process, in parallel | Serial time of `cmd/pollen`: 397 s to 11 s. No test's body changed. Passing `HOME` to each started process would not have reached the commands that run inside the test |
| The tag `long` for 29 tests that take about half a minute or more | `live/viewer` 165 s to 38 s, the dashboard 111 s to 46 s |
| Two tests of `cmd/pollen` for each core, up to 16 | A test uses a sixth of a core. With the two rows above, 651 s to 140 s; alone it was not measured |
| The histories run their `-short` seeds without the tag | `systemsim`: 1,460 s of CPU time to 430 s, but only 566 s of wall time to 387 s. The whole run still took 9 min 32 s |
| `t.Parallel` in each history test, and not only in its seeds | `systemsim`: 387 s on 8 cores to 128 s on 4. A test with one or two seeds had kept all others waiting |
| `t.Parallel` in the slow tests that use fake clocks and disks | Serial time of `live/broadcast` 115 s to 15 s, of `peer/store` 104 s to 48 s |

The wrong guess was that `systemsim` is bound by CPU time. With few seeds it used 1.1 of 8 cores.

## The tag

A tagged file would hide its tests from `go vet`, the linter and `go test -list`, and leave its helpers unused. So the tag only sets a constant, and
`longtest.Require` skips. `go test -list` gives the same 2,591 names with and without it, and setting it rebuilds one small package and the tests that use it.
`.ci/run`, `scripts/histories.sh` and the mutation test set it.

## What stands in the way

`cmd/pollen` has about 1,800 s of waiting in 16 slots, and `systemsim` starts only after about three minutes. The order of packages cannot be set from inside a module.

At a load average above 300, `TestFilmThatMovesToANamedPackIsImported` failed once: the origin sent 108 pieces before the member had imported the film, and the test allows 89. In 16 further runs, eight at a time on 4 cores, it sent 2 to 10. That was [a race in the member](bugs/first-copy-outruns-the-import.md).

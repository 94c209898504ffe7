# Finding tests that fail now and then

## Problem

CI refuses a change for one failed test of about 3,000. A test that fails once in 200 runs passes every run of its author, and a few dozen of them fail every fifth run of CI.
A whole run takes hours of CPU time, so repeating it finds little on 4 cores.

## Options

All figures are real runs on 4 cores of a busy machine.

| Option | Outcome |
|---|---|
| Read the new tests for sleeps and assumed orders | Nothing. Their waits are conditions, and the races were in the product's goroutines, or in older tests |
| Run 10 test programs at once, with `GOMAXPROCS=32`, with and without `-race` | 2 failures in about 3,500 tests, for 25 minutes of CPU time. Most of that goes to tests in virtual time |
| **Inject delays, and run only the tests in real time** | 5 different failures in the first 15 minutes of CPU time. One of them had also failed under load alone, and now did in a quarter of its runs |

## Injected delays

A build overlay makes `sync.Mutex.Lock` call a function of the runtime with its caller's address. That counts the calls of each address in periods of 2 s, and sleeps at the n-th with a probability of 1 / (12 + 2n),
for up to 20, 60 or 120 ms. So a lock that is taken once at a start is often delayed, and a hot one costs little. In a `synctest` bubble it yields instead. Child processes inherit the setting.
A sleep takes no CPU time, so a dozen programs run side by side.

# A coordinator's memory for each member

## Problem

An earlier measurement gave 47 KiB for each member, 56 GB for 1.2 million. It was too low: the emulated members sent no rate probe. With one, it was 83-88 KiB.

All figures are real processes: one coordinator and its origin on two shared cores of a busy machine, 18,000 emulated members of 120,000 that arrive in 40 s
and are all probed, and the peak resident size divided by 18,000 (`pollen-lab load`). The kernel's socket buffers are not included.

## Where it was

| For each member | Before | After | Change |
|---|---|---|---|
| Input buffer of `crypto/tls`, at twice the largest record | 17 KiB | 0.9 | Replaced when the probe ends |
| The decoder's buffer, at the size of one padding message | 7.9 | 0.1 | Freed then |
| Stack | 16 | 4.1 | A new goroutine for each message |
| Cipher states, the parsed certificate, connection and session | 11 | 11 | |
| Garbage and fragmentation | 32 | 6 | Less of the above, and `GOGC=25` |
| Peak | 83-88 | 22.3-23.5 | |

Go shrinks a stack only if under a quarter is in use, so a goroutine that has once signed or decoded stays large. Copying the new stacks takes 7% of the CPU time.

## The price

| | KiB | CPU s | Handshake p99 |
|---|---|---|---|
| Before | 83, 88 | 44, 45 | 0.3, 0.7 s |
| `GOGC=100` | 31.7 | 52 | 1.0 s |
| `GOGC=50` | 26.1 | 58 | 3.6 s |
| **`GOGC=25`** | 22.3, 22.5, 23.5 | 66, 69, 71 | 0.8-3.9 s |

"Before" also lacks the budget's loans and later features. The two cores were nearly full at 450 joins a second, and in two of the five later runs some members timed out and had to retry.
A registration with a probe allocates 165 kB, a third of it the probe's buffers and the rest in dozens of places. A coordinator that is short of CPU and not of memory should set `GOGC=100`.

## Options for the TLS buffer

- **Smaller records from the member.** By the growth rule of `bytes.Buffer` it would still keep 3-5 KiB, and read a probe in 200 calls instead of 40. Not built.
- **A connection of its own for the probe.** Another handshake: 1.9 kB of the budget and 1 ms.
- **Probing only a sample.** It [costs stretch](one-budget.md#the-first-copy).
- **Setting two unexported fields of `tls.Conn`.** Chosen. It checks their names and types, does nothing if they differ, and a test then fails.

What remains is mostly inside `crypto/tls`: 1.7 KiB of cipher states, 1.9 of certificate and 2 of connection and buffers. Less would take a record layer of our own.

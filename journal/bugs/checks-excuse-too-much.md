# Checks that excused too much

A model that listed the known bugs and wrote none of the code found these by reading the checks.

| Check | It accepted | Now |
|---|---|---|
| Write-offs in the histories | Any write-off in a pair with an uneven swap | Only the extra pieces |
| | Any write-off of a member after one lost or full disk, or after a second device that made no swap | Only in pairs that had requested a swap before that fault |
| | Any refusal that one side alone logged | Only after a swap of the pair, and for lost history after a loss at that side |
| Steady playback in the histories | Any pair as unusable for the rest of the run after one logged refusal | Only while the two current ledgers allow no live swap. That found no bug in the 16 live histories of CI or in 57 others |
| The residual excess in the audit | 2 more for each loss, for the rest of the run | At most what the giver was ahead at a loss. That offset is permanent, because neither member knows it |
| `observe.py` | It skipped givers that had lost their state, and missed the two cases below | All givers |
| CI | It ran no scenario with overlapping faults, so `check-crashes` once fell to 15 of 30 unnoticed | It runs that scenario |

`observe.py` once computed a balance of 2 where the audit saw 4. Those traces are gone. On the traces of two restored ledgers it finds the
balance of 6, but it had two blind spots, each of which gives 2 for 4 in `scripts/test_observe.py`. It counted a transfer only if its first
block arrived, and it took a swap number that a wiped member used again, for the same piece, for a resent transfer.

Two tests of the audit excused an excess that was larger than the balance at their losses. Their losses now come one transfer later.

A viewer that has lost its ledger is still excused if its pairs cannot carry the stream. The pair bound forces that
([stranded-while-origin-idles.md](stranded-while-origin-idles.md#pairs-that-cannot-trade-again)).

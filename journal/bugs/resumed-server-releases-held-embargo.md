# A server that resumed from a suspend released a held embargo

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A server's machine slept across a hold and the former time. It released the key within a second of resuming.
- **Cause.** The check for a suspension used the monotonic clock, which stops during a suspend. Only SIGSTOP was seen.
- **Fix.** A gap of the wall clock counts too, which also covers a step past the time. The server now also asks the others first.
- **Test.** `TestServerWhoseClockPassesTheTimeAloneWithholdsTheKey`
- **Cost.** None.

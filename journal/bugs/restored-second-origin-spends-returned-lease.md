# A restored origin spent a lease that it had returned

- **Found by** a model that tested the limits under disk faults and wrote none of the code.
- **Symptom.** A second origin was shut down, restored from an image, and booted while `serve` was down. The servers sent 119% of the total.
- **Cause.** The image had the lease that the shutdown had returned. Only the first origin could reveal that, and the bytes sent until then were dropped with the account.
- **Fix.** A server gives up its lease whenever it may have been restored: after a reboot, without its marker, and at a forward step of the clock. Carrying the bytes into the new account was rejected, because a first origin that is only cut off spends the same lease.
- **Cost.** A server that reboots while the first origin is down waits for it. A restart of the process keeps the lease.
- **Test.** `TestRestoredServerDoesNotSpendALeaseThatItHasReturned`

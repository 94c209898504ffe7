# A complete member sent an owed piece one stall timeout late

- **Found by** a model that reviewed a changed test, in the trace of a simulated run.
- **Symptom.** A pair met again to settle a swap. The complete member sent nothing until its partner had ended the session for a stall.
- **Cause.** A responder that withdraws a request stores nothing until the initiator's `Confirm`. That message woke the sender, but the held-back output needs a commit, and only a round starts one. A complete member's next round is a stall timeout away.
- **Fix.** The `Confirm` that ends a provisional session wakes the engine. Other ones still do not: there is one for each batch of swaps, and they need no round.
- **Test.** `TestConfirmationReleasesAProvisionalSessionWithoutAPoll`
- **Not changed.** The first stall of that run is the documented timeout. Its pack takes 3 s at 40 kB/s, so the timeout is the shortest, and a member has about ten partners before it has measured its uplink. 31 such runs of 16 members had 48 stalls, and all passed. An unmeasured uplink is also what a fast member has, so a longer timeout for it would delay every recovery from a crashed partner.

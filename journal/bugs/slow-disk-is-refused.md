# Partners refuse a member with a slow disk

- **Found by** a model that checked the promises and wrote none of the code ([independent-check.md](../independent-check.md)).
- **Symptom.** With syncs of over 2 s, an honest member counted as stalled, and each partner refused it for ten stall timeouts.
- **Cause.** A member discounts its own syncs from its partners' delay, but could not tell them of it. A swap waits for up to three syncs, and
  the stall timeout of a small pack is 3 s.
- **Fix.** A sync that lasts 750 ms sends `SlowSync`. The partner then waits twice as long, and ends a stalled session without a refusal.
- **Failed attempt.** Waiting 30 s, or three timeouts, kept a free rider with a slow disk for longer than `TestFreeRiderIsDroppedWhileEverySyncIsSlow` allows.
- **Cost.** A staller that sends the message is refused only after three sessions without a block. A sync of over 10 s still fails the handshake.
- **Test.** `TestPartnerWithSlowSyncsIsNotRefused`, with syncs of 2.25 s and 6 s.

A member that refused sessions was also dialled every second for as long as that lasted ([simulated-network.md](../simulated-network.md)). After
eight refusals the delay now doubles, up to two stall timeouts. `TestRepeatedRefusalsSlowTheRedials` counted 546 dials in ten minutes without that.

# A completion just before the deadline can be unknown without any fault (not fixed)

- **Found by** repeating `TestVerdictIsExactWithoutFaults/7` with the plain test binary.
- **Symptom.** `member3` finishes about 0.5 s before the deadline, and a coordinator reads its report 1.5 to 1.7 s later. The receipt is then too late, and the lack ends too early, so the outcome is unknown.
- **Cause, as far as known.** The member sends the report at once. Its uplink has 20 KB/s, a queue of 114 ms and no random loss. In the one run that logged them, the coordinator's connection had two
  retransmission timeouts, as had a partner's, so the queue probably overflowed. Two reports of intermediate states precede the completion in the same instant.
- **Measured** in simulation: 0 of 312 runs failed at 8e918c83, and 4 of 215 at 9b45100e. It has not been bisected. Either a change between them loses more packets, or it has moved the completion to the deadline.
- **To try.** Bisect over the changes to the pacer, the padding and the first pieces, with 300 runs each. Merge the reports of one instant.

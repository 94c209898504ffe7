# One bad measurement held the uplink at a third of its rate

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** On busy cores the pacer's rate was 0.58 of the link, and it regained 2% a second. With bursts of busy loops it stayed at 0.4 for 7 s of a job of 10.
- **Cause.** A receiver's wait for its CPU looks like a queue, so the first capacity could be whatever the member happened to send. Rising above it needed a lead over the prediction, which each pause erased. Each single late period also lowered the capacity.
- **Fix.** A fall needs a second measurement, and periods that predict a queue and find none raise the capacity ever faster. See [pacer-under-bursts.md](../pacer-under-bursts.md).
- **Test.** `TestBusyCPUsDoNotLowerTheCapacity`, `TestShaperBurstsBetweenIdlePeriodsDoNotRaiseTheCapacity`
- **Cost.** On busy cores throttling starts later, or never behind a short router queue: at p95 a queue of 100 ms held 87-99 ms, where it held 35-80.

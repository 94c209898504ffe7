# The search for a port could stay in an excluded block

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** By reading: `pollen join` could exit on Windows, because none of 64 ports was free for both TCP and UDP.
- **Cause.** The system chose each port. Windows assigns them in sequence, and Hyper-V excludes blocks of 100 or more for one protocol.
- **Fix.** After four failures the ports are random.
- **Cost.** None.
- **Tests.** `TestPortSearchLeavesABlockThatIsExcludedForTCP`

# A slow load of the device file used up the wait for links

- **Found by** a model that traced one failure of `TestRecordIsUnknownWhileTheOnlyRunningReplicaHasNotCaughtUp` in CI: the member was pushed the old replica's position before the current one.
- **That failure was no wrong answer.** It repeated once in 240 runs under the race detector, with 24 processes on 4 cores. Under more load, traces showed that the link to the old replica had come up after the 2 s for which a
  coordinator waits. The answer was "unknown", as it must be, and each replica's position followed as evidence. Only the record of the first `RegisterResponse` can verify a ledger, so a pushed old one verifies nothing.
  The test had assumed that links take less than 2 s of real time. CI runs the package's parallel tests on one thread.
- **The bug that the traces showed.** The 2 s began before the coordinator loaded its file, which took up to 2.6 s there, and it makes no link during the load. After a slow load, every member that was waiting got
  "unknown" although both other replicas were running, and stayed unverified.
- **Fix.** The 2 s begin after the load.
- **Tests.** `TestReplicaThatLoadsItsFileSlowlyStillWaitsForItsLinks` fails without the fix. `TestReplicasThatLinkAfterTheRegistrationEachPushTheirPosition` has the order of the failure in CI.
  A simulated cluster can now restart its coordinators, so the nine tests of replicas that used real time run in virtual time, with unchanged steps and assertions.
- **Cost.** After a slow load with another coordinator off, the first registrations wait up to 2 s, as they do after a fast one.

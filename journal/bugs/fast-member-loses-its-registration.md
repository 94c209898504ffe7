# A member that trades steadily loses its registration every 35 seconds

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With under 78 members at 20 MB/s, the coordinator falls up to 8 s behind each member's messages, until a request times out and the member registers again.
- **Cause.** Two constants in two files: a member sends up to 20 positions a second, and a coordinator read 16 messages.
- **Fix.** The read limit is derived from the position interval: 16 a second beside the positions.
- **Rejected.** A longer interval, which would hide more rollbacks of a ledger.
- **Cost.** A member that floods can cause 36 answers a second instead of 16.
- **Test.** `TestPositionsAtTheLeastIntervalDelayNoOtherMessage`

# The dashboard added the rehearsal to the ceremony

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A broadcast without a miss showed 86% on time.
- **Cause.** Reports named no stream, and the dashboard summed every member's last.
- **Fix.** A report names its stream, and only the newest is summed.
- **Test.** `TestLiveSummaryOmitsEarlierStreams`.
- **Cost.** An optional field of up to 7 bytes. Members that run 0.5.0 name no stream, and are always summed.

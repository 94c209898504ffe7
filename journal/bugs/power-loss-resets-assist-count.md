# A loss of power reset the count of assist

- **Found by** a model that tested the limits under disk faults and wrote none of the code.
- **Symptom.** The server's disk lost its unsynced writes after 7.6 MB of assist. It granted 15.5 MB in all, under an `assist_limit` of 8 MB.
- **Cause.** No append to the delivery log was synced.
- **Fix.** A record of assist is synced before its piece is sent. Concurrent transfers share a sync.
- **Cost.** Each piece of assist waits for up to two syncs.
- **Test.** `TestAssistCountSurvivesALossOfPower`

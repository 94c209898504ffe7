# A server that was cut off released a held embargo at once

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** By reading: a hold reached one server shortly before the time, while the other was cut off. That one released at the former time, without the minute that a restarted server waits.
- **Cause.** Running across the time counted as having heard of every hold.
- **Fix.** A due key needs an answer of every other server from after its time, or a read of the log's storage. Otherwise the server waits a minute, and then asks once more. [The decision](../release-witnesses.md) has the options.
- **Test.** `TestReleaseWaitsForTheOtherServers`
- **Cost.** While a listed server is down, a release can be a minute late.

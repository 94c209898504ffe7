# A server that was cut off released a held embargo at once

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** By reading: a hold reached one server shortly before the time, while the other was cut off. That one released at the former time, without the minute that a restarted server waits.
- **Cause.** Running across the time counted as having heard of every hold.
- **Fix.** A due key needs an answer of every other server from after its time, or a read of the log's storage. A server that follows a bucket must have read that too. Otherwise it waits a minute, and then asks once more. [The decision](../release-witnesses.md) has the options.
- **Test.** `TestReleaseWaitsForTheOtherServers`, `TestServerThatCannotReadItsBucketWaitsForAHold`
- **Cost.** While a listed server or the bucket is down, a release can be a minute late. The first attempt also made a server on the operator's own directory wait, which `TestKeyReachesMembersWithACoordinatorDown` caught (simulated: 60 s, now 0 to 2 s). A server with only its keys misses that test's target of 60 s.

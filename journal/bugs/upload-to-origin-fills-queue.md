# The upload of matched rescue kept the router's queue full

- **Found** with seven real members that could reach only the servers, behind routers with a queue of 1 s.
- **Symptom.** The median queueing delay was 400 to 750 ms for as long as the rescue lasted. The uplink's rate stayed unknown.
- **Cause.** The pacer follows the delays that partners report. An origin reported none.
- **Fix.** An origin answers uploaded blocks with an `UploadReceipt`, at most every 20 ms. The median is now 0 to 23 ms, and the member knows its rate.
  With that rate, it follows the plan of its link and is less early than with the assumed 1 MB/s.
- **Test.** `TestUploadToAnOriginIsPacedByItsDelay`

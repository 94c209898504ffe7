# A copy from a bucket exceeded the budget and the total

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Copying 671 MB gave 112-130% of a budget of 300 kB/s, and 101% of a nearly spent total.
- **Cause.** Acknowledgements became a debt for which no read waited, and the total was checked only before a copy.
- **Fix.** A download [pays before it reads](../unadmitted-bytes.md), and has a bounded receive buffer. The same holds for the log, from a bucket or a command. A copy ends when the server stops sending.
- **Cost.** A copy runs at about 200 times the budget at most. Where `net.core.rmem_max` is 208 KiB, each of its connections has a window of about that size.
- **Tests.** `TestAcknowledgementsOfADownloadStayWithinTheBudget`

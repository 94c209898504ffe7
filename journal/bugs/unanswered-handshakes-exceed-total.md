# Unanswered handshakes exceeded the total

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** While the path to 2,000 connecting members dropped every packet for 25 s, a total of 12 MB reached 122%.
- **Cause.** A connection was charged only once it was in the accept queue, so a SYN-ACK without an answer counted nowhere.
- **Fix.** The listener's half-open requests and SYN cookies [are charged](../unadmitted-bytes.md).
- **Cost.** Up to four `sock_diag` dumps a second for each listener. Only Linux has them.
- **Tests.** `TestAnswersToUnfinishedHandshakesAreCharged`, `TestSynCookiesOfAFullListenerAreCharged`

# Moving or renaming an origin miscounted its assist

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptoms.** Moving the only origin away from `serve` spent 199% of `assist_limit`. A [replacement](same-name-replacement-exceeds-assist-limit.md) that restarted while the other origin was off spent up to 129%. After a rename, assist stopped at 59%.
- **Cause.** An origin's own sum was recorded only by the others, under an address that a rename left behind as if it were a removed origin's.
- **Fix.** An origin also stores its own sum, and the coordinator beside it reports the counts. A renamed origin reports how much of the former address's count it has taken along.
- **Cost.** One small synced write a second during assist.
- **Tests.** `TestMovedOriginLearnsTheAssistFromTheCoordinatorOfServe`, `TestAssistOfARenamedOriginIsKeptAndCountsOnce`

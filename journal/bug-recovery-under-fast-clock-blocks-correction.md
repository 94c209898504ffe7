# A recovery under a fast clock held a premiere and blocked its corrections

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The operator's clock was a day ahead, and the server answered 5 h before the release. `recover` held it and marked its key as possibly public for good, so a new subtitle was refused.
- **Cause.** `recover` took the later of the two clocks, although only a server's clock releases a key.
- **Fix.** The servers' time decides what is overdue. The later clock still does if theirs precedes a publication, which shows that it is behind. Version numbers and takedowns keep the later clock, under which no number repeats and no replacement is deleted.
- **Rejected.** Refusing while the clocks disagree would let one wrong clock block a recovery, and with it every hold and revocation.
- **Cost.** If every server is slow, yet not before the last publication, a release that is in truth overdue stays scheduled, like any that is still ahead.
- **Test.** `TestRecoveryJudgesAReleaseByTheServersClock`

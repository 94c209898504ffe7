# `recover` offered a stopped build again

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The backup offered 1.1.0 to everybody. The operator had stopped it and published 1.2.0. After `recover`, a member installed 1.1.0 within 4 s.
- **Cause.** The join combined one branch's builds with the smaller of two shares that belonged to different versions.
- **Fix.** The share is 0 if the versions differ.
- **Test.** `TestRecoveryDoesNotOfferAReplacedBuildAgain`
- **Cost.** The operator raises the share again after such a join.

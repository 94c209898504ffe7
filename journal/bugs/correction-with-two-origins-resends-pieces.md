# A correction with two origins resent pieces

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** Two origins had sent the first copy of 32 MB, and the members were still trading. A correction of 500 kB cost 12.2 and 15.6 MB, against 0.64 MB with one origin. The budget and the total held.
- **Cause.** Each version had a new permutation, and an origin skips only what it has delivered itself or what a third of the members hold.
- **Fix.** With several origins the permutation is the order of the pieces' hashes, so an unchanged piece stays with its origin. Each changed piece moves at most one other across each boundary. Assuming that the other origins have sent their shares was rejected: a correction during the first copy would leave gaps.
- **Cost.** The upgrade divides a pack anew once. If members are trading then, origins can resend as much as in this bug.
- **Test.** `TestCorrectionKeepsUnchangedPiecesInTheShareOfTheirOrigin`

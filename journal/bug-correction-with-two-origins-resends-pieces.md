# A correction with two origins resends pieces (open)

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** Two origins had sent the first copy of 32 MB, and the members were still trading. A correction of 500 kB cost 12.2 and 15.6 MB, against 0.64 MB with one origin. The budget and the total held.
- **Cause.** Each version has a new permutation, and an origin skips only what it has delivered itself or what a third of the members hold.
- **Why it is open.** A fix changes how origins divide the first copy. None was tried in the time left.
- **Expected failure.** `scripts/known_issues/correction_with_two_origins_resends_pieces.py`

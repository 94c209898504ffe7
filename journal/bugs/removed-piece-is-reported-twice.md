# The check of restarts took a delayed removal for a loss

- **Found by** `exercise_together.py` with seed 11, which failed "restart keeps pieces" in 1 of 2 runs on real processes, after the [earlier cause](build-takes-the-space-of-a-pack.md) was fixed.
- **Symptom.** A member with a full disk reported 171 pieces of the smaller edition as withdrawn. No restart lost a piece.
- **Cause.** It had traced their removal a second earlier, because it no longer needed those films. The full disk delayed the removal, and the store then reports each piece again. The Go audit knows that, and the script did not.
- **Fix.** The script accepts a withdrawal only of a piece whose removal the same process has traced, and which it has not held since. Any other one still fails the check.
- **Test.** The record of that run, in which all 171 violations go, and no other changes.

# A member that the origin supplied was "too slow"

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It swapped at 150 kbit/s, got 3 Mbit/s from the origin, and finished 8 minutes early.
- **Cause.** The estimate always preferred the rate of swaps, so that a burst of assist would not raise it.
- **Fix.** A higher rate counts once it has lasted for over an eighth of the pack, which is more than ordinary assist gives.
- **Tests.** `TestEstimateFollowsARateThatExceedsAssist`
- **Cost.** The first eighth is still judged by the swaps.

# Households miss the 90% (a limit)

- **Found by** the simulated scenario `households`, which completes 86.4%.
- **Cause.** A member receives what it uploads, and the slowest uplinks cannot upload 48 GB in their online hours.
- **Why it stays.** [No one-for-one schedule reaches 90%](../households-bound.md), even with the whole budget.
- **Test.** `scripts/known_issues/limit_households_miss_completion_target.py`

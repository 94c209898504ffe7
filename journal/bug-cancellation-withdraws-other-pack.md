# Cancelling a takedown changes another pack's verdict (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** Two packs each had a takedown, and an offline member had all other files. One takedown was cancelled, and the other pack's verdict became "target missed".
- **Cause.** [A cancellation withdraws the completions](bug-cancelled-takedown-counts-as-complete.md) that rest on a takedown in every pack, since a report does not name the takedown's pack.
- **Why it is open.** It was found too late for a tested fix. The earlier fix stays, because without it the verdict errs towards "target met".
- **Expected failure.** `scripts/known_issues/cancellation_withdraws_other_pack.py`

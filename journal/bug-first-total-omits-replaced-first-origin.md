# A first total omits a replaced first origin (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The first of two origins sent 20.5 MB without a total, and a machine with another name replaced it. Under a first total of 40 MB, all three sent 150% of it.
- **Cause.** The survivor has [the removed origin's count](bug-first-total-omits-removed-first-origin.md), but neither its status nor its lease request passes that on to the new first origin.
- **Why it is open.** It was found too late for a tested fix.
- **Expected failure.** `scripts/known_issues/first_total_omits_replaced_first_origin.py`

# A replaced invitation stays on a takedown's unconfirmed list (open)

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** The only computer continued with a replacement invitation and deleted the film. The dashboard counted 1 of 2 as confirmed, and exported the old number.
- **Cause.** The list has every member number that has ever joined, and no report links the new number to the files of the old.
- **Why it is open.** A replacement may be used on another computer, or follow a leak. The old number can then still have the film, so dropping it would confirm falsely. A report that names the former number was not built.
- **Expected failure.** `scripts/known_issues/replaced_invitation_unconfirmed.py`

# Damage that changes no timestamp stays "complete" (a limit)

- **Found by** the models that wrote the store; the documents admitted it.
- **Symptom.** A byte of a finished file changes without a new timestamp. The member reports "complete" until the scrub reads that piece, within 32 h at 48 GB.
- **Cause.** The scan every 2 s and the check before a report compare sizes and timestamps.
- **Why it is a limit.** Only reading finds such damage, and it can follow the read. A faster scrub shortens the interval but cannot remove it. [No file is deleted](remove-deletes-edit-with-restored-time.md) on the evidence of timestamps that cannot show an edit.
- **Test.** `scripts/known_issues/limit_silent_damage_stays_complete.py`

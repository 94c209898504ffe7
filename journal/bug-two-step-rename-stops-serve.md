# A rename in two steps stops `serve` (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The only origin's new name was listed beside the old, and later the old section was deleted. Origin and coordinator closed, and a restart exited with 1.
- **Cause.** Two addresses that were once listed together count as two machines, although the process has answered its own poll of the other. [A rename in one step](bug-renamed-origin-stops-serve.md) works.
- **Why it is open.** It was found too late for a tested fix. The rule stays, because it keeps a removed origin from taking another's share. Delete the file that the error names, and restart.
- **Expected failure.** `scripts/known_issues/two_step_rename_stops_serve.py`

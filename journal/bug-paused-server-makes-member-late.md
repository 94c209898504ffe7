# A paused server makes a punctual member late (open)

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** `serve` was paused for about 15 s over the deadline, and a member finished 9 s early from the second origin. It was listed as late, unless a newer report reached the dashboard first.
- **Cause.** By the code, the report waits in the socket, and the time at which it is read is taken for the time at which it was sent. A later report never lowers a known time of completion.
- **Why it is open.** There was no time left for a fix.
- **Expected failure.** `scripts/known_issues/paused_server_makes_member_late.py`

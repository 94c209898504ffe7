# A second name for the first machine doubles the dashboard's egress (open)

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** A dead server's name led to the first machine. The dashboard showed 43.2 MB where the kernel counted 21.6 MB.
- **Cause.** `addServers` adds its own account to the other servers' bytes before it recognizes it.
- **Why it is open.** It was found too late for a tested fix.
- **Expected failure.** `scripts/known_issues/dashboard_counts_aliased_server_twice.py`

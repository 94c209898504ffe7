# Sustained arrivals exceeded a small budget

- **Found by** a model that tested the core and wrote none of the code. Its run was shorter than the budget's window.
- **Symptom.** With 10 kB/s and `pollen-lab load coordinator --over 880s --online 15000` for 120,000 members, 119% of the budget was on the wire in the window of 874 s.
- **Cause.** The server went on accepting while it could pay for no answer. Each accept made room in the backlog, so the kernel answered another attempt, and the debt only grew.
- **Failed attempt.** Accepting whenever the debt was below the bucket's slack gave 104%. The backlog then overflows all the time, and the kernel answers attempts that no longer fit.
- **Fix.** Accepting stops at that debt, and resumes at an eighth of it: 91%. Each figure is one run.
- **Cost.** Connections wait in the backlog at times when no write would be admitted.
- **Limit.** Answers to attempts that never become a connection are still not charged. No member was served during any of these runs: the handshakes alone need over 20 times that budget.
- **Test.** `TestOverdrawnBudgetDelaysAccepts`

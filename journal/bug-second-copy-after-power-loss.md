# The origin sent a second copy after a loss of power

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** The server's machine lost power after the first copy of 32 MB. A member that joined 12 s after its return made it send 35.1 MB, against 3.2 MB after a kill. The budget and the total held.
- **Cause.** Trading members send the origin nothing, so they kept their dead connections. After 10 s the origin took the swarm for gone, and started again.
- **Fix.** Their reports do reveal the dead connection to the coordinator. A member that has registered again repeats its demand on each idle connection to an origin, gets a reset, and reconnects. The server then sent 2.9 and 3.2 MB.
- **Rejected.** Keepalives would spend the budget and the total on acknowledgements during every job. Counting the members of the last process as active would slow the rescue of a new member if they are really gone.
- **Cost.** One demand and its acknowledgement for each registration and connected origin.
- **Limit.** It does not help if the members' coordinator is on a machine that stayed up, or if a new member arrives before any trading one has noticed, which can take minutes after a long outage.
- **Test.** `TestIdleMemberRepeatsItsDemandAfterANewRegistration`
- **Expected failure** for a coordinator that stays up: `scripts/known_issues/second_copy_after_power_loss.py`

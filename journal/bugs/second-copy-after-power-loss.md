# The origin sent a second copy after a loss of power

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** The server's machine lost power after the first copy of 32 MB. A member that joined 12 s after its return made it send 35.1 MB, against 3.2 MB after a kill. The budget and the total held.
- **Cause.** Trading members send the origin nothing, so they kept their dead connections. After 10 s the origin took the swarm for gone, and started again.
- **Fix.** Their reports do reveal the dead connection to the coordinator. A member that has registered again repeats its demand on each idle connection to an origin, gets a reset, and reconnects. The server then sent 2.9 and 3.2 MB.
- **Rejected.** Keepalives would spend the budget and the total on acknowledgements during every job. Counting the members of the last process as active would slow the rescue of a new member if they are really gone.
- **Cost.** One demand and its acknowledgement for each registration and connected origin.
- **Second fix**, for a coordinator that stays up. When a poll finds a new process at an origin, the coordinator sends each member `OriginRestart`, which has the same effect. That costs one empty frame and one demand per member and restart.
- **Limit.** Neither helps a new member that arrives before any trading one has noticed: before the coordinator's next poll, or, after a long outage of both servers, for some minutes. Members of earlier releases ignore the message.
- **Test.** `TestIdleMemberRepeatsItsDemandAfterANewRegistration`, `TestSeparateCoordinatorAnnouncesTheRestartOfAnOrigin`

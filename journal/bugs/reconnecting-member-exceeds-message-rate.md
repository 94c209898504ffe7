# Registering again renewed a member's message burst

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** A member got 25,620 answers in 15 s, against a limit of 304.
- **Cause.** The limiter belonged to the session.
- **Fix.** It belongs to the member, and outlasts its sessions.
- **Cost.** One entry for each member that has sent recently.
- **Test.** `TestRegisteringAgainDoesNotRenewTheMessageBurst`

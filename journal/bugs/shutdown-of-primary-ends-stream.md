# A shutdown of the primary's machine ended the stream

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** After SIGTERM to the primary, every viewer saw the end, and the standby exited although its encoder ran.
- **Cause.** Every command treated SIGTERM as Ctrl-C, which ends the stream.
- **Fix.** `broadcast` leaves SIGTERM its default action, so the standby takes over as after a kill.
- **Cost.** A script or service that should end the stream must send SIGINT. After SIGTERM without a standby or a restart, viewers see the end after two minutes.
- **Test.** `TestOnlyAnInterruptOfTheBroadcasterEndsTheStream`. A shutdown of Windows was not tried.

# Commands trusted the operator's clock

- **Found by** a model that tested the operator's commands and wrote none of the code. The details were lost, so the cases were rebuilt from the code, and shown against a server with another clock.
- **Symptom.** With the operator's clock behind, `--release-at 2h` or `takedown --at 2h` signed a time that had passed, so the film opened or was deleted at once. A new pack got a deadline in the past. With a clock on the other side of a takedown's time, `publish` added a replacement to an applied takedown, or left a new cut out of a scheduled one.
- **Cause.** Each command took `time.Now` for the time of the servers.
- **Fix.** A server states its clock in its answer. If one differs by over a minute, a release or takedown refuses a time from now, and a date that has passed there. If all do, `publish` takes their time for the version and a relative deadline, and it and `takedown` refuse while the clocks disagree on whether a takedown applies. Refusing every command would have let one wrong clock block a revocation or a hold. [An embargo does not end by that clock either](clock-ends-embargo.md). While no server answers, there is nothing to compare with.
- **Cost.** Six bytes in each answer to a server or a command.
- **Test.** `TestCommandsSignNoTimeThatTheServersReadDifferently`

# A probation after the trial

A build that passed its offline trial and then crashed or never registered left its member without a working program, so no later update could reach it. Only the chosen option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Give the trial a network, with its writes in memory | A trial that registers shows the coordinator a ledger position that the real ledger never reaches. One that only queries misses faults in sessions and swaps |
| A second trial on the real state, before the rename | A kill after a conversion leaves an old program with a state that it cannot read |
| The new build counts its own crashes | A desktop stays without Pollen until the next login, and reports nothing meanwhile |
| A watchdog child, with the new build keeping the process ID | It cannot tell `kill -9` from `os.Exit`, so it would revive a member that its user has killed |
| A parent that restarts the build once more after the probation | A second restart for every member, to save one idle process |
| **The former build stays as the parent** | It knows the exit status, and `pollen.exe` already worked that way |

The rename comes first, as before, so the program's path always reads the state. The former build returns only if it passes its own trial on what the new one has left.

A rollback is no verdict. The failure is recorded only if the former build then has a coordinator within a minute. Otherwise it was an outage, and the build is tried again with a new permit.

The parent stops its child by closing a pipe. Forwarding the signal was the first plan, but a terminal and systemd already signal both processes, and a second signal ends Pollen at once. 0.5.0 does not watch the pipe, so a signal follows after 5 s, and only the parent counts signals.

With 12 real members that crashed at random (`exercise_update.py`, with a build that panics only on probation), three returned and the other nine halted, within 65 s. They had first updated from 0.5.0.

## Limits

- The former `Start Pollen.exe` cannot be the parent: it would keep the program from being replaced, and the firewall would ask again for each version. The accepted build in the update directory is, with a copy of the former one. Only Wine has run that.
- The first version ended the probation with its parent, but a member that sees no connection restarts Pollen well within 3 minutes. So a copy of the former build stays until the new one has had a coordinator and run for 5 minutes, and a start that finds it runs itself on probation. Windows and a full disk lack that resumption.
- A probation ends after 5 minutes. A build that keeps its coordinator and misbehaves otherwise is replaced by a higher version.
- A build that crashes after it has registered counts as a success until its member has returned, so it admits up to three more members.
- Two outages that each start with the restart, last over 160 s and end within a minute of the rollback record a false failure ([one did](bugs/outage-that-ends-with-the-rollback.md)).

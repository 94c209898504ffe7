# A copied output directory makes a late member punctual

- **Found by** a model that tested the dashboard's fixes on the real programs and wrote none of the code.
- **Symptom.** After the deadline, a member copied a friend's output directory with `.pollen`, and joined with its own invitation. It showed the friend's finish time,
  and "target missed" became "target met". 9608cf5, whose members state no times, is right.
- **Cause.** `completions.json` names no member and no directory, so `openCompletionLog` adopts a copy.
- **State.** Open, and no fix has been tried. The file could name its member and keep its times only for that member or its replacement.
  `TestKnownIssueCopiedCompletionLogKeepsItsTimes` shows it.

"""Replays the simulated histories of journal/bugs/undiagnosed-histories.md and journal/bugs/histories-after-the-redesigns.md.

Expected: none has a violation. There is no trigger to leave out.
"""

import harness
import history_replay

HISTORIES = [("Uneven", 8401056), ("Pack", 8400893), ("Embargo", 8400893), ("Embargo", 8400076), ("Live", 8400077), ("Live", 8400165), ("Live", 8300147)]
HISTORIES += [("NAT", 8400036)]
HISTORIES += [("OwnChoice", 9700036), ("OwnChoice", 9702796), ("OwnChoice", 9701860), ("Embargo", 9700896), ("Embargo", 9703296), ("Encoder", 9702152)]

failures = history_replay.find_failures(HISTORIES)
details = "".join(f"\n{kind} {seed}: {output[:500]}" for (kind, seed), output in failures.items())
harness.exit_with_verdict(bool(failures), f"{len(failures)} of {len(HISTORIES)} histories fail{details}")

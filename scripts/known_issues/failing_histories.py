"""Replays the simulated histories of journal/bug-histories-after-the-redesigns.md.

Expected: none has a violation. The control replays the seeds that are 12 higher, which pass.
"""

import harness
import history_replay

HISTORIES = [("OwnChoice", 9700036), ("OwnChoice", 9702796), ("OwnChoice", 9701860), ("Embargo", 9700896), ("Embargo", 9703296)]

failures = history_replay.find_failures([(kind, seed + 12 * harness.IS_CONTROL) for kind, seed in HISTORIES])
assert all(" violations of " in output for output in failures.values()), f"a history fails without a violation: {failures}"
harness.exit_with_verdict(bool(failures), f"these histories fail: {list(failures)}")

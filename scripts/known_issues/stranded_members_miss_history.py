"""Replays a simulated history in which members behind NAT can trade with nobody.

Expected: every member finishes. The control replays the next seed.
"""

import harness
import history_replay

outputs = list(history_replay.find_failures([("NAT", 8400036 + harness.IS_CONTROL)]).values())
assert all("violations of completion:" in output for output in outputs), f"the history has another failure: {outputs[0][:500]}"
harness.exit_with_verdict(bool(outputs), f"some members do not finish: {bool(outputs)}")

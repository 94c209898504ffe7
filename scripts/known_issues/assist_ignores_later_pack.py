"""Eight slow members are named for assist, and two packs have one deadline. The budget and assist_limit are ample.

Expected: every named member is complete at the deadline. In the control the same bytes are one pack.
"""

import re
import time
from datetime import datetime

import harness

MEMBER_COUNT, NAMED_COUNT, TOTAL_BYTES, DEADLINE_SECONDS = 12, 8, 64_000_000, 150

harness.enter_namespaces()
operator = harness.Operator("5MB/s")
settings_path = operator.directory / "pollen.toml"
settings_path.write_text('assist_limit = "10copies"\n' + re.sub(r"(?m)^assist_limit *=.*\n", "", settings_path.read_text()))
operator.run_command("apply")
members = [harness.Member(operator, index + 1, "--upload-limit", "150kB/s") for index in range(MEMBER_COUNT)]
for index in range(NAMED_COUNT):
    operator.run_command("assist", index + 1)
pack_names = ["Films"] if harness.IS_CONTROL else ["Films", "Screeners"]
deadline = int(time.time()) + DEADLINE_SECONDS
for name in pack_names:
    harness.write_random_file(operator.source / name / f"{name}.bin", TOTAL_BYTES // len(pack_names))
    operator.run_command("publish", operator.source / name, "--yes", "--pack", name, "--deadline", datetime.fromtimestamp(deadline).astimezone().isoformat())
operator.start_server()
for member in members:
    member.start_peer()
time.sleep(max(deadline + 1 - time.time(), 0))
statuses = [member.get_status() for member in members[:NAMED_COUNT]]
assert all(status["held_bytes"] >= TOTAL_BYTES // 2 for status in statuses), f"a named member holds less than half: {statuses}"
late_count = sum(status["state"] != "complete" for status in statuses)
harness.exit_with_verdict(late_count > 0, f"{late_count} of {NAMED_COUNT} named members are incomplete at the deadline")

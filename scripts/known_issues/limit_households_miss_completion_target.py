"""Simulates scenarios/households.toml at 1/128 of its size.

Expected: 90% of the members finish by the deadline. The control has a deadline of seven days.
"""

import json
import subprocess
from pathlib import Path

import harness

TARGET_SHARE = 0.9

command: list[str | Path] = [harness.PROGRAM_DIRECTORY / "pollen-lab", "sim", harness.REPOSITORY / "scenarios/households.toml", "--scale", "128", "--json"]
if harness.IS_CONTROL:
    command += ["--set", 'deadline="168h"']
summary = json.loads(subprocess.check_output(command))
assert summary["violation_count"] == 0 and summary["feasible_complete_share"] > 0.99, f"the run has another failure: {summary}"
harness.exit_with_verdict(summary["complete_share"] < TARGET_SHARE, f"{summary['complete_share']:.1%} of the members are complete")

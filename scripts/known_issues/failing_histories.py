"""Replays the simulated histories of journal/bug-undiagnosed-histories.md.

Expected: none has a violation. A replay can differ from the first run. The control replays the next seed of each.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import harness

HISTORIES = [
    ("Pack", 8400893, "integrity"),
    ("Embargo", 8400893, "integrity"),
    ("Embargo", 8400076, "completion"),
    ("NAT", 8400036, "completion"),
]


def has_violation(history: tuple[str, int, str]) -> bool:
    kind, seed, rule = history
    command = [str(harness.REPOSITORY / "bin/histories"), "-test.run", f"^Test{kind}Histories$", "-seed", str(seed + harness.IS_CONTROL)]
    result = subprocess.run(command, env=os.environ | {"GOMAXPROCS": "1", "GOGC": "off", "GOMEMLIMIT": "2GiB"}, capture_output=True, text=True)
    is_violated = f"violations of {rule}:" in result.stdout
    assert is_violated or result.returncode == 0, f"{kind} {seed} has another failure: {result.stdout[:500]}"
    return is_violated


subprocess.run([harness.REPOSITORY / "scripts/histories.sh", "2", "1"], check=True)  # An empty range only builds.
with ThreadPoolExecutor(os.cpu_count()) as pool:
    failed = [f"{kind} {seed}" for (kind, seed, _), is_violated in zip(HISTORIES, pool.map(has_violation, HISTORIES), strict=True) if is_violated]
harness.exit_with_verdict(bool(failed), f"{len(failed)} of {len(HISTORIES)} histories fail: {', '.join(failed)}")

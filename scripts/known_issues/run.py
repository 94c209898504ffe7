#!/usr/bin/env python3
"""Runs the scripts of this directory in parallel, and prints a verdict for each. A script's name says what it is:

limit_*       a limit of docs/manual/limits.md. LIMIT: it shows.
regression_*  a fixed bug. FAIL: it shows again.
any other     an open bug of README.md. XFAIL: it shows.

PASS: it does not show. SKIP: this machine cannot run the script. ERROR: the run shows nothing.
The exit code is 1 if a regression script gives FAIL or ERROR.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness import EXIT_BUG_ABSENT, EXIT_BUG_PRESENT, EXIT_UNSUPPORTED, REPOSITORY

TIMEOUT_SECONDS = 170
ERROR_LINE_COUNT = 5
MODULE_NAMES = ("harness", "history_replay", "ledger_restore", "run")
REGRESSION_PREFIX = "regression_"


def run_script(program_directory: str, flags: list[str], script: Path) -> str:
    """Returns the verdict of script with its observation, or with the end of its log after an error."""
    command = [sys.executable, "-B", str(script), *flags]
    try:
        result = subprocess.run(command, env=os.environ | {"POLLEN_BIN": program_directory}, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"ERROR {script.name}: no verdict in {TIMEOUT_SECONDS} s"
    present_verdict = "LIMIT" if script.name.startswith("limit_") else "FAIL" if script.name.startswith(REGRESSION_PREFIX) else "XFAIL"
    verdicts = {EXIT_BUG_PRESENT: present_verdict, EXIT_BUG_ABSENT: "PASS", EXIT_UNSUPPORTED: "SKIP"}
    if result.returncode in verdicts:
        return f"{verdicts[result.returncode]:5} {script.name}: {result.stdout.strip()}"
    return "\n      ".join([f"ERROR {script.name}: exit code {result.returncode}", *result.stderr.splitlines()[-ERROR_LINE_COUNT:]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, help="default: every script of this directory")
    parser.add_argument("--control", action="store_true", help="leave out each trigger, so that PASS is expected")
    options = parser.parse_args()
    scripts = options.scripts or sorted(path for path in Path(__file__).parent.glob("*.py") if path.stem not in MODULE_NAMES)
    with tempfile.TemporaryDirectory() as program_directory, ThreadPoolExecutor(len(scripts)) as pool:
        subprocess.run(["go", "build", "-o", f"{program_directory}/", "./cmd/..."], cwd=REPOSITORY, check=True)
        has_regression = False
        for script, verdict in zip(scripts, pool.map(partial(run_script, program_directory, ["--control"] * options.control), scripts), strict=True):
            print(verdict, flush=True)
            has_regression |= script.name.startswith(REGRESSION_PREFIX) and verdict.startswith(("FAIL", "ERROR"))
    sys.exit(has_regression)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs the expected failures of the README's known issues in parallel, and prints a verdict for each.

XFAIL: the bug shows. PASS: it does not, so it may be fixed. SKIP: this machine cannot run the script. ERROR: the run shows nothing.
No verdict changes the exit code.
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
MODULE_NAMES = ("harness", "ledger_restore", "run")
VERDICTS = {EXIT_BUG_PRESENT: "XFAIL", EXIT_BUG_ABSENT: "PASS", EXIT_UNSUPPORTED: "SKIP"}


def run_script(program_directory: str, flags: list[str], script: Path) -> str:
    """Returns the verdict of script with its observation, or with the end of its log after an error."""
    command = [sys.executable, "-B", str(script), *flags]
    try:
        result = subprocess.run(command, env=os.environ | {"POLLEN_BIN": program_directory}, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"ERROR {script.name}: no verdict in {TIMEOUT_SECONDS} s"
    if result.returncode in VERDICTS:
        return f"{VERDICTS[result.returncode]:5} {script.name}: {result.stdout.strip()}"
    return "\n      ".join([f"ERROR {script.name}: exit code {result.returncode}", *result.stderr.splitlines()[-ERROR_LINE_COUNT:]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, help="default: every script of this directory")
    parser.add_argument("--control", action="store_true", help="leave out each trigger, so that PASS is expected")
    options = parser.parse_args()
    scripts = options.scripts or sorted(path for path in Path(__file__).parent.glob("*.py") if path.stem not in MODULE_NAMES)
    with tempfile.TemporaryDirectory() as program_directory, ThreadPoolExecutor(len(scripts)) as pool:
        subprocess.run(["go", "build", "-o", f"{program_directory}/", "./cmd/..."], cwd=REPOSITORY, check=True)
        for verdict in pool.map(partial(run_script, program_directory, ["--control"] * options.control), scripts):
            print(verdict, flush=True)


if __name__ == "__main__":
    main()

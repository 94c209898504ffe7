"""Replays simulated histories with the seeded runtime."""

import fcntl
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import harness

History = tuple[str, int]  # the kind of plan, and its seed


def build_program(path: Path) -> None:
    """Holds a lock, because every build writes bin/histories."""
    script = harness.REPOSITORY / "scripts/histories.sh"
    with script.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        subprocess.run([script, "2", "1"], check=True)  # An empty range only builds.
        shutil.copy(harness.REPOSITORY / "bin/histories", path)


def replay_history(program: Path, history: History) -> str:
    kind, seed = history
    command = [str(program), "-test.run", f"^Test{kind}Histories$", "-seed", str(seed)]
    result = subprocess.run(command, env=os.environ | {"GOMAXPROCS": "1", "GOGC": "off", "GOMEMLIMIT": "2GiB"}, capture_output=True, text=True)
    assert "no tests to run" not in result.stdout + result.stderr, f"there are no histories of kind {kind}"
    return result.stdout + result.stderr if result.returncode else ""


def find_failures(histories: list[History]) -> dict[History, str]:
    """Returns the output of each history that fails."""
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(os.cpu_count()) as pool:
        program = Path(directory) / "histories"
        build_program(program)
        outputs = pool.map(partial(replay_history, program), histories)
        return {history: output for history, output in zip(histories, outputs, strict=True) if output}

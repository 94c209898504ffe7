"""The processes and directories of one run of a benchmark."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
POLL_INTERVAL_SECONDS = 0.02
TIMEOUT_SECONDS = 1800

Process = subprocess.Popen[bytes]
Figures = dict[str, float]


def find_free_port() -> int:
    """Returns a loopback port that is free, as is the next."""
    while True:
        with socket.socket() as first, socket.socket() as second:
            first.bind(("127.0.0.1", 0))
            port = int(first.getsockname()[1])
            try:
                second.bind(("127.0.0.1", port + 1))
            except (OSError, OverflowError):
                continue
            return port


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def read_usage(process: Process) -> Figures:
    """Returns the CPU time, the bytes passed to read and write calls, and the peak memory of a running process."""
    directory = Path("/proc", str(process.pid))
    ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    fields = {line.split(":")[0]: line.split()[1:] for name in ("io", "status") for line in (directory / name).read_text().splitlines()}
    return {
        "cpu_seconds": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
        "read_mb": int(fields["rchar"][0]) / 1e6,
        "written_mb": int(fields["wchar"][0]) / 1e6,
        "peak_memory_mb": int(fields["VmHWM"][0]) / 1e3,
    }


class Workspace:
    """An operator directory, a source directory, and every process that was started for them."""

    def __init__(self, program: Path, directory: Path, size: int, file_count: int, libtorrent_python: str | None) -> None:
        self.program, self.directory, self.size, self.file_count, self.libtorrent_python = program, directory, size, file_count, libtorrent_python
        self.operator_directory, self.source_directory = directory / "operator", directory / "source"
        self.environment = os.environ | {name: str(directory / "home") for name in ("HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME")}
        self.port = find_free_port()
        self.running: dict[Process, Path] = {}  # the log of each

    def close(self) -> None:
        for process in list(self.running):
            self.stop_process(process, is_kill=True)

    def run_pollen(self, *arguments: object) -> str:
        """Returns the standard output, and raises RuntimeError unless the exit code is 0."""
        result = subprocess.run([self.program, *map(str, arguments)], env=self.environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(f"pollen {arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
        return result.stdout

    def start_process(self, log_name: str, *command: object) -> Process:
        log_path = self.directory / f"{log_name}.log"
        with log_path.open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.running[process] = log_path
        return process

    def stop_process(self, process: Process, is_kill: bool = False) -> None:
        del self.running[process]
        (process.kill if is_kill else process.terminate)()
        process.wait()

    def wait_until(self, condition: Callable[[], object]) -> float:
        """Returns the seconds until condition was true. It raises RuntimeError if a process fails first, or after TIMEOUT_SECONDS."""
        start = time.monotonic()
        while not condition():
            for process, log_path in self.running.items():
                if process.poll():
                    raise RuntimeError(f"{log_path.stem} exited with {process.returncode}: {log_path.read_text()[-2000:]}")
            if time.monotonic() - start > TIMEOUT_SECONDS:
                raise RuntimeError(f"a condition is still false after {TIMEOUT_SECONDS} s")
            time.sleep(POLL_INTERVAL_SECONDS)
        return time.monotonic() - start

    def publish_pack(self, *flags: object, budget: str = "5GB/s") -> float:
        """Publishes source_directory, and returns the seconds that took. The first call creates the operator directory with budget."""
        if not self.operator_directory.exists():
            self.run_pollen("init", self.operator_directory, "--address", f"127.0.0.1:{self.port}", "--budget", budget)
        start = time.monotonic()
        self.run_pollen("publish", self.operator_directory, self.source_directory, "--yes", *flags)
        return time.monotonic() - start

    def start_server(self, *flags: object) -> Process:
        server = self.start_process("server", self.program, "serve", self.operator_directory, "--dashboard", "off", *flags)
        self.wait_until(lambda: is_listening(self.port) and is_listening(self.port + 1))
        return server


class Member:
    """A newly invited member, which is not yet running."""

    def __init__(self, workspace: Workspace, name: str = "member") -> None:
        self.workspace, self.output_directory = workspace, workspace.directory / name
        self.state_directory, self.invitation_path = self.output_directory / ".pollen", workspace.directory / f"{name}.invitation"
        self.invitation_path.write_text(workspace.run_pollen("invite", workspace.operator_directory, "--count", 1))

    def start_peer(self, *flags: object, prefix: Sequence[str] = ()) -> Process:
        (self.state_directory / "status.json").unlink(missing_ok=True)  # It describes the previous process.
        arguments = [self.invitation_path, "--output", self.output_directory, "--listen", "127.0.0.1:0", "--no-port-mapping", "--no-port-search", *flags]
        return self.workspace.start_process(self.output_directory.name, *prefix, self.workspace.program, "join", *arguments)

    def read_status(self) -> dict[str, Any]:
        """Returns the status file, or nothing while that is absent or being written."""
        try:
            return dict(json.loads((self.state_directory / "status.json").read_text()))
        except (OSError, ValueError):
            return {}

    def wait_for_state(self, state: str) -> float:
        return self.workspace.wait_until(lambda: self.read_status().get("state") == state)

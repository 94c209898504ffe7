"""Processes, files and dashboard queries for the scripts of this directory.

Each script runs in its own network, mount and PID namespaces, so its ports are free and no process outlives it.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

EXIT_BUG_ABSENT, EXIT_BUG_PRESENT, EXIT_UNSUPPORTED = 0, 3, 77
COORDINATOR_PORT, ORIGIN_PORT, DASHBOARD_PORT, MEMBER_BASE_PORT = 23400, 23401, 23480, 23500
SECOND_SERVER_PORT_OFFSET = 10
IS_CONTROL = "--control" in sys.argv[1:]
REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(os.environ.get("POLLEN_BIN", REPOSITORY / "bin"))
WORK_DIRECTORY = Path("/mnt")  # A private tmpfs after enter_namespaces.
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Process = subprocess.Popen[bytes]


def exit_with_verdict(is_bug_present: bool, observation: str) -> NoReturn:
    print(observation)
    sys.exit(EXIT_BUG_PRESENT if is_bug_present else EXIT_BUG_ABSENT)


def enter_namespaces() -> None:
    """Executes the script again in new namespaces, or exits with EXIT_UNSUPPORTED."""
    if os.getpid() != 1:
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if os.geteuid() != 0:
            command.append("--map-root-user")
        try:
            subprocess.run([*command, "ip", "link", "set", "lo", "up"], check=True, capture_output=True)
        except (OSError, subprocess.CalledProcessError) as error:
            print(f"needs Linux with unshare, ip, and root or user namespaces: {error}")
            sys.exit(EXIT_UNSUPPORTED)
        os.execvp(command[0], [*command, sys.executable, "-B", "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    mount_tmpfs(WORK_DIRECTORY)
    emulate_reboot()


def mount_tmpfs(path: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)


def emulate_reboot() -> None:
    """Discards the markers that Pollen keeps in volatile memory."""
    mount_tmpfs(Path("/dev/shm"))
    mount_tmpfs(Path("/run/lock" if Path("/run/lock").is_dir() else "/run"))


def wait_until(condition: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def call_pollen(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM_DIRECTORY / "pollen", *map(str, arguments)], capture_output=True, text=True, stdin=subprocess.DEVNULL)


def run_pollen(*arguments: object) -> str:
    """Returns the standard output, and raises RuntimeError unless the exit code is 0."""
    result = call_pollen(*arguments)
    if result.returncode:
        raise RuntimeError(f"pollen {arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def start_pollen(*arguments: object) -> Process:
    return subprocess.Popen([PROGRAM_DIRECTORY / "pollen", *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=sys.stderr)


def stop_process(process: Process, signal_number: int = signal.SIGTERM) -> None:
    process.send_signal(signal_number)
    process.wait()


def write_random_file(path: Path, size: int) -> bytes:
    """Replaces path atomically, with a modification time for which publish does not wait, and returns the contents."""
    contents = os.urandom(size)
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=WORK_DIRECTORY, delete=False) as staged:
        staged.write(contents)
    os.utime(staged.name, (time.time() - 60,) * 2)
    os.replace(staged.name, path)
    return contents


def fetch_dashboard(path: str) -> str:
    """Returns the body, or an empty string after an error."""
    try:
        with HTTP_CLIENT.open(f"http://127.0.0.1:{DASHBOARD_PORT}/{path}", timeout=5) as response:
            return str(response.read().decode("utf-8-sig"))
    except OSError:
        return ""


def get_summary() -> dict[str, Any]:
    return dict(json.loads(fetch_dashboard("api/summary") or "{}"))


def is_takedown_confirmed() -> bool:
    return any(0 < takedown["confirmed_count"] == takedown["member_count"] for takedown in get_summary().get("takedowns") or [])


class Operator:
    def __init__(self, budget: str = "20MB/s") -> None:
        self.directory, self.source = WORK_DIRECTORY / "operator", WORK_DIRECTORY / "source"
        run_pollen("init", self.directory, "--address", f"127.0.0.1:{COORDINATOR_PORT}", "--budget", budget)

    def run_command(self, name: str, *arguments: object) -> str:
        return run_pollen(name, self.directory, *arguments)

    def publish_pack(self, *flags: str) -> int:
        """Returns the default pack's version."""
        self.run_command("publish", self.source, "--yes", *flags)
        return int(json.loads(self.run_command("status", "--json"))["version"])

    def start_server(self) -> Process:
        process = start_pollen("serve", self.directory, "--dashboard", f"127.0.0.1:{DASHBOARD_PORT}")
        assert wait_until(get_summary, 30), "the dashboard does not answer"
        return process


class TwoServerOperator(Operator):
    """Lists a second coordinator and a second origin with half of the budget."""

    def __init__(self, budget: str = "2MB/s") -> None:
        super().__init__(budget)
        path = self.directory / "pollen.toml"
        settings = re.sub(r"(?m)^coordinators *=.*\n", "", path.read_text().partition("\n[[origins]]")[0] + "\n")
        settings += f"coordinators = {json.dumps([f'127.0.0.1:{port}' for port in (COORDINATOR_PORT, COORDINATOR_PORT + SECOND_SERVER_PORT_OFFSET)])}\n"
        for port in ORIGIN_PORT, ORIGIN_PORT + SECOND_SERVER_PORT_OFFSET:
            settings += f'[[origins]]\naddress = "127.0.0.1:{port}"\nshare = 0.5\n'
        path.write_text(settings)
        self.run_command("apply")

    def start_servers(self, *second_roles: str) -> Process:
        """Returns the process of serve."""
        server = self.start_server()
        for role in second_roles:
            start_pollen(role, self.directory, "--index", 1, "--state", WORK_DIRECTORY / role)
        time.sleep(7)  # The second server connects to the first.
        return server


class Member:
    """A newly invited member. number only selects its port and directories."""

    def __init__(self, operator: Operator, number: int = 1, *flags: object) -> None:
        self.port, self.flags = MEMBER_BASE_PORT + number, flags
        self.output_directory, self.invitation_path = WORK_DIRECTORY / f"member{number}", WORK_DIRECTORY / f"invitation{number}"
        self.state_directory = self.output_directory / ".pollen"
        self.invitation_path.write_text(operator.run_command("invite", "--count", 1))

    def start_peer(self) -> Process:
        return start_pollen("join", self.invitation_path, "--output", self.output_directory, "--no-port-mapping", "--listen", f":{self.port}", *self.flags)

    def get_status(self) -> dict[str, Any]:
        """Returns the output of status --json, which is empty before the first start."""
        return dict(json.loads(call_pollen("status", self.output_directory, "--json").stdout or "{}"))

    def is_complete(self, version: int) -> bool:
        status = self.get_status()
        return (status.get("state"), status.get("version")) == ("complete", version)

    def wait_for_completion(self, version: int, timeout: float = 60) -> None:
        assert wait_until(lambda: self.is_complete(version), timeout), f"version {version} is not complete: {self.get_status()}"

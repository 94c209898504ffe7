"""The servers, households and operator's commands that each run has."""

import json
import random
import shutil
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path

import observe
from exercise import get_output, get_state, hash_tree, read_trace

from together import machines
from together.machines import Machine, use_namespace
from together.members import Household, Publications

BUDGET = 2_000_000  # bytes per second
COMMAND_TIMEOUT, REVOCATION_TIMEOUT, COMPLETION_TIMEOUT = 60, 120, 300  # seconds
OPERATOR, DASHBOARD = "server1/festival", "http://127.0.0.1:7480"
HISTORY_LOST = 19  # in traces


def wait_until(condition: Callable[[], bool], timeout: float) -> bool:
    end = time.time() + timeout
    while not (is_met := condition()) and time.time() < end:
        time.sleep(0.5)
    return is_met


class Festival(ABC):
    """The machines of one run."""

    def __init__(self, binary: str, seed: int, server_count: int) -> None:
        self.binary, self.random, self.record = binary, random.Random(seed), machines.Record()
        self.publications, self.poller = Publications(), observe.Poller()
        self.servers = [Machine(f"server{index}", index, machines.PUBLIC, self.record) for index in range(1, server_count + 1)]
        self.households: list[Household] = []
        self.threads: list[threading.Thread] = []
        self.samples: list[observe.CounterSample] = []
        self.versions: dict[str, int] = {}  # the current one of each pack

    @abstractmethod
    def run_checks(self) -> None:
        """Runs the actions, and the checks that need running processes."""

    def list_supported(self, command: str, *flags: str) -> list[str]:
        """Returns those of flags that this release's command has."""
        text = subprocess.run([self.binary, command, "--help"], capture_output=True, text=True, check=False).stdout
        return [flag for flag in flags if flag.partition("=")[0] in text]

    def run_command(self, command: str, *arguments: str) -> str:
        """Repeats an operator's command while the disk is full. A third of them are followed at once by a loss of power."""
        end = time.time() + COMMAND_TIMEOUT
        while True:
            result = self.servers[0].run_command(self.binary, *command.split(), OPERATOR, *arguments, is_on_backbone=True)
            if "no space left" not in result.stderr or time.time() > end:
                break
            self.record.counts["commands refused on a full disk"] += 1
            time.sleep(1)
        if result.returncode:
            raise RuntimeError(f"pollen {command} {arguments} exited with {result.returncode}: {result.stderr}")
        if self.servers[0].processes and command != "status" and self.random.random() < 1 / 3:
            self.threads.append(self.servers[0].inject_fault(Machine.cut_power, 2))
        return result.stdout

    def write_film(self, name: str, source: str = "source", directory: str = "", size: int = 4_000_003) -> None:
        data = b"".join(f"<{Path(name).stem}>".encode() + self.random.randbytes(4096) for _ in range(size // 4096 + 1))[:size]
        Path(source).mkdir(exist_ok=True)
        Path(source, name).write_bytes(data)
        self.publications.add_file(str(Path(directory, name)), data)

    def publish_pack(self, source: str, name: str, *flags: str) -> None:
        self.run_command("publish", source, *self.list_supported("publish", "--yes", "--outside-embargo=*"), *[f"--pack={name}"] * bool(name), *flags)
        status = json.loads(self.run_command("status", "--json"))
        self.versions[name] = next(pack["version"] for pack in [status, *status.get("packs", [])] if pack.get("name", "") == name)
        self.publications.versions[self.versions[name]] = {name / path: digest for path, digest in hash_tree(Path(source)).items()}

    def add_household(self, number: int, invitation: str, network: str, flags: str) -> Household:
        """Its process is not yet started."""
        machine = Machine(f"member{number}", 10 + len(self.households), network, self.record)
        Path(f"invitation{number}").write_text(invitation)
        command = f"join invitation{number} --output={get_output(number)} --state={get_state(number)} --trace=traces/{number} --verbose {flags}"
        machine.commands["member"] = [self.binary, *command.split()]
        self.households.append(Household(self.binary, number, machine, self.publications, self.record))
        self.poller.start_polling(self.households[-1].poll_disk, 4)
        return self.households[-1]

    def fetch_dashboard(self, path: str) -> str:
        with use_namespace(self.servers[0].name):
            return observe.fetch_url(DASHBOARD + path, 10).decode("utf-8-sig")

    def check_traces(self) -> None:
        traces = {household.number: read_trace(household.number) for household in self.households}
        for household in self.households:
            events = traces[household.number]
            household.player.check_partners(events, traces, {})
            household.player.check_trade_rule(traces)
            household.player.check_restarts(events)
            household.check("no partner sends invalid data", all(event.kind != observe.BANNED for event in events))
            household.check("ledger loses no record", all(event.kind != HISTORY_LOST for event in events))
        observe.check_budget({"name": "all servers", "bytes_per_second": BUDGET, "window_nanoseconds": 10e9}, 0, self.samples, self.record)

    def start_counting(self) -> None:
        for server in self.servers:
            server.count_egress()
        self.poller.start_polling(lambda: self.samples.append(machines.read_server_counter()), 0.2)

    def run_festival(self, required_checks: list[str]) -> int:
        """Returns the exit code. The disks' images stay only after a violation."""
        threading.excepthook = lambda failure: self.record.record_check("script runs", False, repr(failure.exc_value))
        try:
            self.run_checks()
        finally:
            self.poller.stop_polling()
            for thread in self.threads:
                thread.join()
            for machine in [*self.servers, *(household.machine for household in self.households)]:
                machine.kill_processes()
        self.check_traces()
        exit_code = self.record.print_summary([*observe.PACK_CHECKS, "budget", *required_checks])
        if exit_code == 0:
            shutil.rmtree("images")
        return exit_code

#!/usr/bin/env python3
"""Updates running members with real builds, while they download a pack and crash.

Usage, as root: exercise_update.py WORK_DIRECTORY SEED MEMBER_COUNT STEP...

It builds this source tree, and runs a server and the members in a new network namespace. Each STEP is one release for everybody:

  good      99% must run it within 10 minutes, from under 3 copies
  crashing  it panics at its start, so three members must fail and the others halt
  forged    another key has signed it, so every member must refuse it
  wire      a good release of the next wire version, which the server runs first

It prints one JSON object for each step and one for the run, and exits with status 1 if there is a violation.
"""

import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import observe

REPOSITORY = Path(__file__).resolve().parent.parent
STEPS = ("good", "crashing", "forged", "wire")
PACK_SIZE, FILE_COUNT = 32_000_000, 16
BUDGET, MIN_UPLOAD_RATE, MAX_UPLOAD_RATE = 2_000_000, 125_000, 500_000  # bytes per second
STEP_TIMEOUT, COMPLETION_TIMEOUT, WARM_UP_TIME, MAX_DOWNTIME = 600, 900, 20, 20  # seconds
CRASH_SHARE_PER_MINUTE = 0.1
TARGET_SHARE, MAX_COPY_COUNT, HALTING_FAILURE_COUNT = 0.99, 3, 3


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def format_version(index: int) -> str:
    return f"1.{index}.0"


def build_program(version: str, release_key: str, is_crashing: bool, wire_offset: int) -> None:
    """Writes the file pollen-VERSION."""
    wire_path = REPOSITORY / "internal/protocol/wire/wire.go"
    sources = {wire_path: re.sub(r'(?<=\tVersion = )\d+|(?<="pollen/)\d+', lambda match: str(int(match[0]) + wire_offset), wire_path.read_text())}
    if is_crashing:
        sources[REPOSITORY / "cmd/pollen/crash.go"] = 'package main\n\nfunc init() { panic("this build crashes at its start") }\n'
    for path, text in sources.items():
        Path(path.name).write_text(text)
    Path("overlay.json").write_text(json.dumps({"Replace": {str(path): os.path.abspath(path.name) for path in sources}}))
    flags = f"-s -w -X main.version={version} -X pollen/internal/protocol/release.publicKey={release_key}"
    output = os.path.abspath(f"pollen-{version}")
    run_command("go", "build", "-C", REPOSITORY, "-trimpath", f"-overlay={os.path.abspath('overlay.json')}", f"-ldflags={flags}", "-o", output, "./cmd/pollen")


def build_releases(steps: list[str]) -> None:
    build_program("tool", "", False, 0)
    keys = {name: run_command("./pollen-tool", "update", "create-key", f"{name}.key") for name in ("genuine", "forged")}
    platform = "-".join(run_command("go", "env", "GOOS", "GOARCH").split())
    for index, step in enumerate(["good", *steps]):
        version, key_name = format_version(index), "forged" if step == "forged" else "genuine"
        build_program(version, keys["genuine"], step == "crashing", steps[:index].count("wire"))
        run_command(
            "./pollen-tool", "update", "sign", f"{key_name}.key", f"release-{version}", version, platform, f"pollen-{version}", f"--next-key={keys['genuine']}"
        )
        Path(f"release-{version}/key").write_text(keys[key_name])


def hash_files(directory: Path) -> dict[str, bytes]:
    return {path.name: hashlib.sha256(path.read_bytes()).digest() for path in directory.iterdir() if path.is_file()}


class Swarm:
    """The processes of one run."""

    def __init__(self, seed: int, member_count: int) -> None:
        self.random, self.result, self.members = random.Random(seed), observe.Result(), range(1, member_count + 1)
        self.server_program = f"./pollen-{format_version(0)}"
        self.upload_rates = {number: int(MIN_UPLOAD_RATE * (MAX_UPLOAD_RATE / MIN_UPLOAD_RATE) ** self.random.random()) for number in self.members}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}  # The server has the number 0.
        self.restart_times: dict[int, float] = {}

    def prepare_directories(self) -> None:
        Path("source").mkdir()
        for index in range(FILE_COUNT):
            Path(f"source/file{index}").write_bytes(self.random.randbytes(PACK_SIZE // FILE_COUNT))
        run_command(self.server_program, "init", "operator", f"--budget={BUDGET}B/s")
        invitations = run_command(self.server_program, "invite", "operator", f"--count={len(self.members)}").split()
        run_command(self.server_program, "publish", "operator", "source", "--yes")
        shutil.copy(self.server_program, "first-program")
        for number, invitation in zip(self.members, invitations, strict=True):
            Path(f"member{number}").mkdir()
            Path(f"member{number}/invitation").write_text(invitation)
            os.link("first-program", f"member{number}/pollen")

    def start_process(self, number: int) -> None:
        home = os.path.abspath(f"member{number}")
        command = f"{self.server_program} serve operator"
        if number > 0:
            command = f"{home}/pollen join {home}/invitation --output={home}/output --trace=traces/{number} --listen=127.0.0.1:0"
            command += f" --no-port-mapping --no-port-443 --upload-limit={self.upload_rates[number]}B/s"
        with open(f"{number}.log", "a") as log:
            self.processes[number] = subprocess.Popen(command.split(), stdout=log, stderr=log, env={"HOME": home})

    def kill_process(self, number: int) -> None:
        process = self.processes.pop(number)
        self.result.record_check("process runs until it is killed", process.poll() is None, f"{number}: exit code {process.returncode}")
        process.kill()
        process.wait()

    def wait_until(self, is_met: Callable[[], bool], timeout: float, has_crashes: bool = True) -> bool:
        """Crashes and restarts members meanwhile."""
        deadline = time.time() + timeout
        while not is_met():
            if time.time() > deadline:
                return False
            time.sleep(1)
            for number in self.members:
                if number not in self.processes and time.time() > self.restart_times[number]:
                    self.start_process(number)
                elif number in self.processes and has_crashes and self.random.random() < CRASH_SHARE_PER_MINUTE / 60:
                    self.kill_process(number)
                    self.restart_times[number] = time.time() + self.random.uniform(0, MAX_DOWNTIME)
                    self.result.counts["crashes"] += 1
        return True

    def read_summary(self) -> dict[str, Any]:
        """Returns an empty dictionary while the server is down."""
        with suppress(OSError):
            return dict(json.loads(observe.fetch_url("http://127.0.0.1:7480/api/summary", timeout=30)))
        return {}

    def read_rollout(self, version: str) -> Counter[str]:
        """Returns the dashboard's counts of the phases, and those of version as "members" and "failures"."""
        summary = self.read_summary()
        if summary.get("rollout", {}).get("version") != version:
            return Counter()
        counts = summary["versions"][0]
        return Counter({**summary["rollout"]["phase_counts"], "members": counts["member_count"], "failures": counts["failure_count"]})

    def count_installed(self, version: str) -> int:
        expected = Path(f"pollen-{version}").read_bytes()
        return sum(Path(f"member{number}/pollen").read_bytes() == expected for number in self.members)

    def read_traces(self) -> dict[int, list[observe.Event]]:
        return {number: list(observe.read_events(Path(f"traces/{number}"))) for number in self.members}

    def measure_grants(self, content: int) -> int:
        """Returns the payload of content that members have received from the origin."""
        events = (event for number in self.members for event in observe.read_events(Path(f"traces/{number}")))
        return sum(event.length for event in events if event.kind == observe.GRANTED and event.content == content)

    def run_step(self, step: str, version: str) -> None:
        if step == "wire":
            self.kill_process(0)
            self.server_program = f"./pollen-{version}"
            self.start_process(0)
            self.wait_until(lambda: bool(self.read_summary()), STEP_TIMEOUT)
        figures: dict[str, Any] = {"step": step, "complete_at_start": self.read_summary()["completed_count"]}
        start, member_count, crash_count = time.time(), len(self.members), self.result.counts["crashes"]
        release_key = Path(f"release-{version}/key").read_text()
        run_command(self.server_program, "update", "publish", "operator", f"release-{version}", "--share=100", f"--release-key={release_key}")
        if step in ("good", "wire"):
            for name, share in ("half", 0.5), ("target", TARGET_SHARE), ("all", 1):
                is_met = self.wait_until(lambda: self.read_rollout(version)["members"] >= share * member_count, start + STEP_TIMEOUT - time.time())  # noqa: B023
                figures[f"seconds_to_{name}"] = round(time.time() - start) if is_met else None
            is_installed = figures["seconds_to_target"] is not None and self.count_installed(version) >= TARGET_SHARE * member_count
            self.result.record_check("members run the new build", is_installed, str(self.read_rollout(version)))
        else:
            phases = ("refused",) if step == "forged" else ("failed", "halted")
            is_met = self.wait_until(lambda: sum(self.read_rollout(version)[phase] for phase in phases) == member_count, STEP_TIMEOUT)
            counts, figures["seconds"] = self.read_rollout(version), round(time.time() - start)
            is_met = is_met and counts["failures"] == (0 if step == "forged" else HALTING_FAILURE_COUNT)
            self.result.record_check(f"a {step} build is stopped", is_met and self.count_installed(version) == 0, str(counts))
        summary, (directory,) = self.read_summary(), Path("operator/releases").iterdir()
        granted_bytes = self.measure_grants(int(directory.name, 16))
        figures |= {
            "counts": self.read_rollout(version),
            "crashes": self.result.counts["crashes"] - crash_count,
            "complete_at_end": summary["completed_count"],
            "origin_bytes": granted_bytes,
            "copies": round(granted_bytes / Path(f"pollen-{version}").stat().st_size, 2),
            "compressed_copies": round(granted_bytes / (directory / "files/program.gz").stat().st_size, 2),
            "alerts": summary.get("server_alerts", []),
        }
        self.result.record_check("the origin sends few copies", figures["copies"] < MAX_COPY_COUNT, f"{figures['copies']} of {version}")
        print(json.dumps(figures), flush=True)

    def run_steps(self, steps: list[str]) -> None:
        for number in 0, *self.members:
            self.start_process(number)
        self.wait_until(lambda: False, WARM_UP_TIME)
        for index, step in enumerate(steps, 1):
            self.run_step(step, format_version(index))
        self.wait_until(lambda: self.read_summary().get("completed_count") == len(self.members), COMPLETION_TIMEOUT, has_crashes=False)

    def check_records(self) -> None:
        traces, source = self.read_traces(), hash_files(Path("source"))
        pair_events: dict[tuple[int, int], list[observe.Event]] = defaultdict(list)
        for number, events in traces.items():
            for event in events:
                pair_events[number, event.partner].append(event)
        for number in self.members:
            self.result.record_check("member completes", hash_files(Path(f"member{number}/output")) == source, f"member {number}")
            member = observe.Member(Path(f"member{number}"), self.result)
            member.number = number
            for other in self.members:
                member.check_partners(pair_events[number, other], {other: pair_events[other, number]}, {})
            member.check_trade_rule({other: pair_events[other, number] for other in self.members} | {number: traces[number]})
            member.check_restarts(traces[number])


def run_swarm(seed: int, member_count: int, steps: list[str]) -> int:
    run_command("ip", "link", "set", "lo", "up")
    swarm = Swarm(seed, member_count)
    swarm.prepare_directories()
    try:
        swarm.run_steps(steps)
    finally:
        for process in swarm.processes.values():
            process.kill()
            process.wait()
    swarm.check_records()
    return swarm.result.print_summary(["restart keeps pieces", "the origin sends few copies"])


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        sys.exit(run_swarm(int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]))
    if len(sys.argv) < 5 or not set(sys.argv[4:]) <= set(STEPS):
        sys.exit(__doc__)
    os.makedirs(sys.argv[1])
    os.chdir(sys.argv[1])
    build_releases(sys.argv[4:])
    os.execvp("unshare", ["unshare", "--net", sys.executable, f"{REPOSITORY}/scripts/exercise_update.py", "--inside", *sys.argv[2:]])

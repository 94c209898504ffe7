#!/usr/bin/env python3
"""Follows the runbook's week with two servers, and checks the embargo and the promises under faults.

Usage, as root: exercise_embargo.py POLLEN WORK_DIRECTORY SEED

Members are killed while they preload and while they decrypt, and their partial files and
block tags are overwritten while they run. The output is that of exercise.py.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import observe
from exercise import get_output, get_state, hash_tree, read_trace

MEMBERS, JURY, DAMAGED = range(1, 13), (1, 2, 3), (3, 4, 5)
ABSENT, LATE = 11, 12  # One is off from before the correction until after the release, when the other joins.
TIMEOUT = 240  # seconds
SECRET, JURY_SECRET = "EMBARGOED", "JURYONLY"  # in the names, and throughout the contents
DAY_SECRET, CLOSING_SECRET = f"{SECRET}-DAY", f"{SECRET}-CLOSING"
FILM, SUBTITLE, EXPIRING, WITHDRAWN, CANCELLED = (Path(f"Day 3/{DAY_SECRET}-{name}") for name in ("film", "subtitle", "expiring", "withdrawn", "cancelled"))
CLOSING_FILM = Path(f"Day 5/{CLOSING_SECRET}")
FILE_SIZES = {FILM: 70_000_001, SUBTITLE: 4001, EXPIRING: 3_000_000, WITHDRAWN: 2_000_003, CANCELLED: 2_000_000, CLOSING_FILM: 40_000_007}
FILE_SIZES |= {Path("Day 5/programme"): 900_000, Path(f"Screeners/{JURY_SECRET}"): 5_000_000}
CONFIGURATION = """budget = "20MB/s"
coordinators = ["127.0.0.1:7400", "127.0.0.1:7410"]
origins = [{address = "127.0.0.1:7401", share = 0.5}, {address = "127.0.0.1:7411", share = 0.5}]
"""
SERVER_COMMANDS = {"server": "serve festival", "coordinator": "coordinator replica --index=1", "origin": "origin replica --index=1"}


class Festival:
    """The processes of one run, the actions on them and the observations."""

    def __init__(self, binary: str, seed: int) -> None:
        self.binary, self.random, self.result = binary, random.Random(seed), observe.Result()
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.published: set[tuple[Path, bytes]] = set()
        self.expected_files: dict[Path, bytes] = {}
        # Members with the first version can read the name of WITHDRAWN, so only its contents are secret.
        self.release_times = dict.fromkeys([DAY_SECRET, CLOSING_SECRET, f"<{WITHDRAWN.name}>"], float("inf"))

    def write_source(self, name: Path) -> None:
        path, marker, size = "source" / name, f"<{name.name}>".encode(), FILE_SIZES[name]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"".join(marker + self.random.randbytes(4096) for _ in range(size // 4096 + 1))[:size])

    def run_command(self, *arguments: str) -> str:
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, check=True).stdout

    def run_operator_command(self, command: str, *arguments: str) -> None:
        self.run_command(command, "festival", *arguments)
        ignored = shutil.ignore_patterns("private", "state")
        shutil.copytree("festival", "replica", ignore=ignored, dirs_exist_ok=True, copy_function=lambda old, new: os.replace(shutil.copy2(old, "staged"), new))

    def publish_pack(self, name: str, *flags: str) -> None:
        self.expected_files = hash_tree(Path("source"))
        self.published |= self.expected_files.items()
        self.run_operator_command("publish", f"source/{name}", f"--pack={name}", *flags)

    def take_down_file(self, name: Path) -> None:
        self.run_operator_command("takedown", str(name), "--yes")
        del self.expected_files[name]

    def read_status(self, number: int) -> dict[str, Any]:
        with suppress(subprocess.CalledProcessError):
            return dict(json.loads(self.run_command("status", str(get_state(number)), "--json")))
        return {"state": "unknown"}

    def start_process(self, name: int | str) -> None:
        if isinstance(name, str):
            command = SERVER_COMMANDS[name]
        else:
            command = f"join invitation{name} --output={get_output(name)} --state={get_state(name)} --listen=127.0.0.1:0 --no-port-mapping --upload-limit=3MB/s"
            command += f" --trace=traces/{name}"
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, *command.split(), "--verbose"], stdout=log, stderr=log)

    def stop_process(self, name: int | str) -> None:
        process = self.processes.pop(name)
        self.result.record_check("process runs until it is killed", process.poll() is None, f"{name}: exit code {process.returncode}")
        process.kill()
        process.wait()

    def restart_member(self, number: int, label: str) -> None:
        self.stop_process(number)
        self.result.counts[f"faults: {label}"] += 1
        self.start_process(number)

    def damage_file(self, number: int) -> None:
        """Inverts 16 bytes at random offsets, and restores the modification time."""
        paths = sorted([*get_output(number).glob(".pollen/partial-*/*"), *get_state(number).rglob("tags")])
        with suppress(OSError, IndexError, ValueError), self.random.choice(paths).open("r+b") as file:  # There may be no data yet.
            info = os.stat(file.fileno())
            for offset in self.random.sample(range(info.st_size), 16):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 255]), offset)
            os.utime(file.fileno(), ns=(info.st_atime_ns, info.st_mtime_ns))
            self.result.counts["faults: damaged file"] += 1

    def inject_faults(self, fault_count: int) -> None:
        for _ in range(fault_count):
            time.sleep(1)
            self.restart_member(self.random.choice(range(1, ABSENT)), "crash")
            self.damage_file(self.random.choice(DAMAGED))

    def interrupt_decryption(self, duration: float) -> None:
        """Kills each member up to 50 ms after it has written a decryption log."""
        end, seen_logs = time.time() + duration, set[tuple[int, int]]()
        while time.time() < end:
            time.sleep(0.005)
            for number in range(1, ABSENT):
                with suppress(OSError):
                    for log in {(number, path.stat().st_mtime_ns) for path in get_state(number).glob("packs/*/pack-*/decryption")} - seen_logs:
                        seen_logs.add(log)
                        time.sleep(self.random.uniform(0, 0.05))
                        self.restart_member(number, "crash during decryption")

    def poll_member(self, number: int) -> None:
        for path, digest in hash_tree(get_output(number)).items():
            self.result.record_check("named file is whole", (path, digest) in self.published, f"member {number}: {path}")
            self.result.record_check("cancelled film never opens", path not in (WITHDRAWN, CANCELLED), f"member {number}: {path}")
        for secret in [*self.release_times, *[JURY_SECRET] * (number not in JURY)]:
            if self.is_secret(secret):
                found = subprocess.run(["grep", "-rlsF", secret, f"member{number}", f"{number}.log"], capture_output=True, check=False).stdout
                found += b"".join(map(bytes, Path(f"member{number}").rglob(f"*{secret}*")))
                self.result.record_check("secret is unreadable", not (found and self.is_secret(secret)), f"{secret} is in {found!r}")

    def is_secret(self, text: str) -> bool:
        return time.time() < self.release_times.get(text, float("inf"))

    def has_files(self, number: int, state: str, locked_secret: str) -> bool:
        hidden = [locked_secret, *[JURY_SECRET] * (number not in JURY)]
        expected = {path: digest for path, digest in self.expected_files.items() if not any(secret in path.name for secret in hidden if secret)}
        return self.read_status(number)["state"] == state and hash_tree(get_output(number)) == expected

    def wait_for_members(self, name: str, condition: Callable[[int], bool]) -> None:
        start, waiting = time.time(), [number for number in MEMBERS if number in self.processes]
        for number in waiting:
            while not (is_met := condition(number)) and time.time() < start + TIMEOUT:
                time.sleep(0.5)
            self.result.record_check(name, is_met, str(self.read_status(number)))
        self.result.record_maximum(f"seconds until {name}", time.time() - start)

    def preload_packs(self) -> None:
        for name in FILE_SIZES:
            self.write_source(name)
        self.run_command("init", "festival")
        Path("festival/pollen.toml").write_text(CONFIGURATION)
        for number, invitation in zip(MEMBERS, self.run_command("invite", "festival", f"--count={len(MEMBERS)}").split(), strict=True):
            Path(f"invitation{number}").write_text(invitation)
        self.publish_pack("Day 3", "--embargo=*", "--release-at=2h")
        self.publish_pack("Day 5", f"--embargo={SECRET}*", "--outside-embargo=*", "--deadline=4h")
        for process_name in list[int | str]([*SERVER_COMMANDS, *range(1, LATE)]):
            self.start_process(process_name)
        self.inject_faults(20)
        for number in JURY:
            self.run_operator_command("group", "--name=jury", str(number))
        self.publish_pack("Screeners", "--group=jury", "--outside-embargo=*", "--deadline=1h")
        self.inject_faults(20)
        self.stop_process(ABSENT)
        self.write_source(SUBTITLE)
        Path("source", WITHDRAWN).unlink()
        self.publish_pack("Day 3", "--into-embargo=1")
        self.take_down_file(CANCELLED)
        self.inject_faults(10)
        self.wait_for_members("member preloads", partial(self.has_files, state="preloaded", locked_secret=SECRET))

    def release_on_schedule(self) -> None:
        """Only the second server runs at the time of the release."""
        self.release_times[DAY_SECRET] = int(time.time()) + 15
        self.run_operator_command("release", "1", "--at=15s")
        self.stop_process("server")
        self.interrupt_decryption(40)
        for name in list[int | str](["server", ABSENT, LATE]):
            self.start_process(name)
        self.wait_for_members("day opens", partial(self.has_files, state="preloaded", locked_secret=CLOSING_SECRET))

    def release_by_command(self) -> None:
        self.take_down_file(EXPIRING)
        self.stop_process("coordinator")
        self.release_times[CLOSING_SECRET] = time.time()
        self.run_command("release", "replica", "2", "--yes")
        self.interrupt_decryption(20)
        self.wait_for_members("closing film opens", partial(self.has_files, state="partial", locked_secret=""))
        for name in (EXPIRING, CANCELLED):
            Path("source", name).unlink()
        self.publish_pack("Day 3")
        self.wait_for_members("member completes", lambda number: self.read_status(number)["state"] == "complete")
        for number in MEMBERS:
            self.result.record_check("complete is true", self.has_files(number, "complete", ""), f"member {number}")

    def check_traces(self) -> None:
        traces = {number: read_trace(number) for number in MEMBERS}
        for number, events in traces.items():
            member = observe.Member(Path(f"member{number}"), self.result)
            member.number = number
            member.check_partners(events, traces, {})
            member.check_trade_rule(traces)
            banned = {event.partner for event in events if event.kind == observe.BANNED}
            self.result.record_check("no partner sends invalid data", not banned, f"member {number} banned {banned}")
            if number in DAMAGED:
                self.result.counts["damaged pieces withdrawn"] += sum(event.kind == observe.WITHDRAWN for event in events)
            else:
                member.check_restarts(events)


def run_festival(binary: str, seed: int) -> int:
    subprocess.run("ip link set lo up".split(), check=True)
    festival, poller = Festival(binary, seed), observe.Poller()
    for number in MEMBERS:
        poller.start_polling(partial(festival.poll_member, number), 3)
    try:
        festival.preload_packs()
        festival.release_on_schedule()
        festival.release_by_command()
    finally:
        poller.stop_polling()
        for name in list(festival.processes):
            festival.stop_process(name)
    festival.check_traces()
    return festival.result.print_summary([*observe.PACK_CHECKS, "secret is unreadable", "faults: crash during decryption", "damaged pieces withdrawn"])


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        binary_path = str(Path(sys.argv[2]).resolve())
        os.makedirs(sys.argv[3])
        os.chdir(sys.argv[3])
        sys.exit(run_festival(binary_path, int(sys.argv[4])))
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--inside", *sys.argv[1:]])

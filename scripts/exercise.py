#!/usr/bin/env python3
"""Checks the promises under operator actions and faults that scenarios cannot express.

Usage, as root: exercise.py POLLEN WORK_DIRECTORY SEED [OLDER_POLLEN]

It runs a server, a broadcast and 24 members in new namespaces, publishes corrections,
and kills processes, with and without damage to their state. With OLDER_POLLEN, that
build writes all state and is replaced during the download. It prints one JSON object
and exits with status 1 if there is a violation.
"""

import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import observe

BUDGET = 1_500_000  # bytes per second
BUDGET_WINDOW = 10  # seconds, like all times below
SEGMENT_DURATION, FAULT_START, FAULT_END, STREAM_END, DEADLINE = 4, 14, 70, 100, 180
SERVER_GROUP = 777
MEMBERS, VIEWERS = range(1, 25), range(1, 11)
STATE_LOSERS, SMALL_DISKS = (11, 12), (10, 13, 14)
FULL_COPY, PARTIAL_COPY, CONFLICTING, REVOKED = 21, 22, 23, 24
# These members have files that a correction can outdate before their import. Pollen
# takes such a file for its user's: it keeps it, and pauses if the name is in the pack.
# An import that a correction replaces gets an edited name.
IMPORTERS = (*STATE_LOSERS, PARTIAL_COPY)
OWN_NAME, CONFLICT_NAME = "directory1/own.txt", "constant"


def hash_tree(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if ".pollen" not in path.parts and path != directory / OWN_NAME)
    return {path.relative_to(directory): hashlib.sha256(path.read_bytes()).digest() for path in paths if path.is_file()}


def matches_version(number: int, files: dict[Path, bytes], version: dict[Path, bytes]) -> bool:
    return version.items() <= files.items() if number in IMPORTERS else version == files


def get_output(number: int) -> Path:
    return Path(f"member{number}/output")


def get_state(number: int) -> Path:
    return Path(f"member{number}/state")


def read_trace(name: int | str) -> list[observe.Event]:
    return list(observe.read_events(Path(f"traces/{name}")))


def prepare_network() -> None:
    subprocess.run("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1".split(), check=True)
    rules = f"""add table inet egress; add counter inet egress server
        add chain inet egress output {{ type filter hook output priority 0; }}
        add rule inet egress output th sport 7400-7401 counter name server accept
        add rule inet egress output meta skgid {SERVER_GROUP} counter name server"""
    subprocess.run(["nft", rules], check=True)


def read_counter() -> observe.CounterSample:
    start = time.time()
    counter = json.loads(subprocess.check_output("nft --json list counter inet egress server".split()))["nftables"][1]["counter"]
    return start, time.time(), {0: counter["bytes"] + 14 * counter["packets"]}  # with Ethernet headers


class Swarm:
    """The processes of one run, the actions on them and the observations."""

    def __init__(self, binary: str, seed: int) -> None:
        self.binary, self.random, self.result = binary, random.Random(seed), observe.Result()
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.versions: list[dict[Path, bytes]] = []
        self.segment_hashes: list[bytes] = []
        self.wipe_times: dict[int, list[int]] = {}
        self.samples: list[observe.CounterSample] = []
        self.own_files = {get_output(number) / OWN_NAME: b"own" for number in MEMBERS}
        self.own_files[get_output(CONFLICTING) / CONFLICT_NAME] = self.create_source()
        self.members = {number: observe.Member(Path(f"member{number}"), self.result) for number in MEMBERS}

    def create_source(self) -> bytes:
        """Returns the contents of CONFLICT_NAME with another last byte."""
        for index in range(60):
            path = Path(f"source/directory{index % 4}/file{index}")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.random.randbytes(min(2_000_000, int(self.random.lognormvariate(11.6, 1.5)))))
        prefix = self.random.randbytes(700_000)
        Path("source", CONFLICT_NAME).write_bytes(prefix + b"0")
        return prefix + b"1"

    def prepare_directories(self) -> None:
        self.run_command("init", "operator", f"--budget={BUDGET}B/s")
        self.publish_source()
        for number, invitation in zip(MEMBERS, self.run_command("invite", "operator", f"--count={len(MEMBERS)}").split(), strict=True):
            Path(f"invitation{number}").write_text(invitation)
            if number in SMALL_DISKS:
                subprocess.run(f"mount --mkdir -t tmpfs -o size=48m tmpfs member{number}".split(), check=True)
        shutil.copytree("source", get_output(PARTIAL_COPY), ignore=shutil.ignore_patterns("directory2"))
        for path, contents in self.own_files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)

    def run_command(self, *arguments: str) -> str:
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, check=True).stdout

    def read_status(self, number: int) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", str(get_state(number)), "--json")))

    def start_process(self, name: int | str) -> None:
        if name == "server":
            command = "serve operator"
        elif name == "feed":
            command = "broadcast operator hls --bitrate=600kbit/s"
        else:
            command = f"join invitation{name} --output={get_output(int(name))} --state={get_state(int(name))}"
            command += f" --listen=127.0.0.1:0 --no-port-mapping --upload-limit={400 + int(name) % 5 * 80}kB/s --watch={name in VIEWERS}"
        with open(f"{name}.log", "a") as log:
            arguments = [self.binary, *command.split(), f"--trace=traces/{name}", "--verbose"]
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log, group=SERVER_GROUP if name == "server" else None)

    def stop_process(self, name: int | str) -> None:
        process = self.processes.pop(name)
        self.result.record_check("process runs until it is killed", process.poll() is None, f"{name}: exit code {process.returncode}")
        process.kill()
        process.wait()

    def restart_process(self, name: int | str) -> None:
        self.stop_process(name)
        self.start_process(name)

    def replace_binary(self, binary: str) -> None:
        self.binary = binary
        for name in list(self.processes):
            self.restart_process(name)

    def publish_source(self) -> None:
        self.versions.append(hash_tree(Path("source")))
        self.run_command("publish", "operator", "source", "--yes")

    def publish_correction(self) -> None:
        files = sorted(path for path in Path("source").glob("*/**/*") if path.is_file())
        edited, extended, removed, replaced, first, second = self.random.sample(files, 6)
        edited.write_bytes(self.random.randbytes(edited.stat().st_size))
        extended.write_bytes(extended.read_bytes() + b"suffix")
        removed.unlink()
        replaced.unlink()
        replaced.mkdir()
        (replaced / "inner").write_bytes(self.random.randbytes(50_000))
        temporary = first.rename("temporary")
        second.rename(first)
        temporary.rename(second)
        self.publish_source()

    def write_segment(self, is_last: bool) -> None:
        index, data = len(self.segment_hashes), self.random.randbytes(self.random.randint(200_000, 350_000))
        self.segment_hashes.append(hashlib.sha256(data).digest())
        Path(f"hls/{index}.ts").write_bytes(data)
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{SEGMENT_DURATION}\n#EXT-X-MEDIA-SEQUENCE:{index}\n"
        Path("playlist").write_text(f"{text}#EXTINF:{SEGMENT_DURATION},\n{index}.ts\n" + "#EXT-X-ENDLIST\n" * is_last)
        Path("playlist").rename("hls/live.m3u8")

    def inject_fault(self, number: int, kind: str) -> None:
        self.stop_process(number)
        state = get_state(number)
        if kind == "state loss":
            shutil.rmtree(state)
            self.wipe_times.setdefault(number, []).append(time.time_ns())
        elif kind == "spool loss" and (state / "live").exists():
            shutil.rmtree(state / "live")
        elif kind == "ledger damage" and (state / "ledger").exists():
            with (state / "ledger").open("r+b") as ledger:  # The damage is in the used part of one copy.
                contents = ledger.read()
                copy_size = len(contents) // 2
                ledger.seek(self.random.choice([0, copy_size]) + int(self.random.random() * len(contents[: copy_size - 64].rstrip(b"\0"))))
                ledger.write(self.random.randbytes(64))
        else:
            kind = "crash"
        self.result.counts[f"faults: {kind}"] += 1
        self.start_process(number)

    def fill_disk(self, number: int) -> None:
        with suppress(OSError):
            Path(f"member{number}/filler").write_bytes(bytes(48 << 20))

    def signal_member(self, number: int, signal_number: int) -> None:
        self.processes[number].send_signal(signal_number)

    def join_with_full_copy(self) -> None:
        shutil.copytree("source", get_output(FULL_COPY), dirs_exist_ok=True)
        self.start_process(FULL_COPY)

    def check_revocation(self) -> None:
        self.result.record_check("revoked member exits", self.processes[REVOKED].poll() == 1, f"member {REVOKED}")

    def check_own_files(self) -> None:
        for path, contents in self.own_files.items():
            self.result.record_check("own file is unchanged", path.is_file() and path.read_bytes() == contents, str(path))

    def resolve_conflict(self) -> None:
        cause, path = self.read_status(CONFLICTING).get("cause", ""), get_output(CONFLICTING) / CONFLICT_NAME
        self.result.record_check("conflict is reported", str(path) in cause, cause)
        self.check_own_files()
        del self.own_files[path]
        path.unlink()

    def plan_actions(self, binary: str) -> list[tuple[float, Callable[[], object]]]:
        actions: list[tuple[float, Callable[[], object]]] = [
            (11, partial(self.replace_binary, binary)),
            (12, partial(self.start_process, PARTIAL_COPY)),
            (30, partial(self.run_command, "revoke", "operator", str(REVOKED))),
            (40, self.check_revocation),
            (45, partial(self.restart_process, "server")),
            (57, partial(self.stop_process, "feed")),
            (59, partial(self.start_process, "feed")),
            (FAULT_END, self.join_with_full_copy),
            (STREAM_END, self.resolve_conflict),
        ]
        actions += [(second, partial(self.write_segment, second == STREAM_END)) for second in range(8, STREAM_END + 1, SEGMENT_DURATION)]
        actions += [(second, self.publish_correction) for second in (20, 32, 34, 52)]
        faults = [(self.random.choice(range(1, FULL_COPY)), kind) for kind in ["crash"] * 50 + ["ledger damage"] * 20]
        faults += [(self.random.choice(VIEWERS), "spool loss") for _ in range(12)]
        faults += [(number, "state loss") for number in STATE_LOSERS * 2]
        actions += [(self.random.uniform(FAULT_START, FAULT_END), partial(self.inject_fault, *fault)) for fault in faults]
        for number in SMALL_DISKS:
            start = self.random.uniform(FAULT_START, 50)
            actions += [(start, partial(self.fill_disk, number)), (start + 12, Path(f"member{number}/filler").unlink)]
        for number in self.random.sample(VIEWERS, 2):
            actions += [(FAULT_END + delay, partial(self.signal_member, number, kind)) for delay, kind in ((1, signal.SIGSTOP), (11, signal.SIGCONT))]
        return sorted(actions, key=lambda action: action[0])

    def poll_member(self, number: int) -> None:
        status = self.read_status(number)
        files = hash_tree(get_output(number))
        for path, digest in files.items():
            if (number, str(path)) != (CONFLICTING, CONFLICT_NAME):
                table_path = Path(re.sub(r" \(edited( \d+)?\)$", "", str(path))) if number in IMPORTERS else path
                self.result.record_check("named file is whole", any(version.get(table_path) == digest for version in self.versions), f"member {number}: {path}")
        later_status = self.read_status(number)
        if status["state"] == later_status["state"] == "complete" and status["version"] == later_status["version"]:
            self.result.record_check("complete is true", matches_version(number, files, self.versions[status["version"] - 1]), f"member {number}")
        if number in IMPORTERS and (conflict := re.search(r'"(.+)" already exists', later_status.get("cause", ""))):
            Path(conflict[1]).rename(f"member{number}/conflict{time.time_ns()}")

    def is_complete(self, number: int) -> bool:
        status = self.read_status(number)
        is_reported = (status["state"], status["version"]) == ("complete", len(self.versions))
        return is_reported and matches_version(number, hash_tree(get_output(number)), self.versions[-1])

    def run_actions(self, binary: str) -> None:
        Path("hls").mkdir()
        names: list[int | str] = ["server", "feed", *set(MEMBERS) - {FULL_COPY, PARTIAL_COPY}]
        for name in names:
            self.start_process(name)
        start = time.time()
        for second, action in self.plan_actions(binary):
            time.sleep(max(0, start + second - time.time()))
            action()
        time.sleep(20)  # The last segment's deadline passes.
        while time.time() < start + DEADLINE and not all(map(self.is_complete, range(1, REVOKED))):
            time.sleep(1)
        for number in range(1, REVOKED):
            self.result.record_check("member completes", self.is_complete(number), str(self.read_status(number)))
            self.result.record_check("ended stream is off air", not self.read_status(number)["live"]["on_air"], f"member {number}")
        self.check_own_files()

    def check_traces(self) -> None:
        deadlines, hashes = observe.read_deadlines(Path("traces/feed")), dict[int, bytes]()
        traces = {number: read_trace(number) for number in MEMBERS}
        unsent = observe.find_unsent_segments(Path("feed.log").read_text(), deadlines)
        for number, member in self.members.items():
            member.number = number
            member.check_partners(traces[number], traces, self.wipe_times)
            member.check_trade_rule(traces)
            member.check_playback([event for event in traces[number] if event.kind != observe.MISSED or event.sequence not in unsent], deadlines, hashes)
            if number not in STATE_LOSERS:
                member.check_restarts(traces[number])
        played = [hashes[segment] for segment in sorted(hashes)]
        expected = [digest for digest in self.segment_hashes if digest in played]
        self.result.record_check("segments are the encoder's, in its order", played == expected, f"{len(played)} segments")
        fetched_count = sum(event.kind in (observe.RECEIVED, observe.GRANTED) for event in traces[FULL_COPY])
        piece_count = next(event.length for event in traces[FULL_COPY] if event.kind == observe.OPENED)
        self.result.record_check("full copy is imported", fetched_count < piece_count / 10, f"fetched {fetched_count} of {piece_count} pieces")
        observe.check_budget({"name": "server", "bytes_per_second": BUDGET, "window_nanoseconds": BUDGET_WINDOW * 1e9}, 0, self.samples, self.result)


def run_swarm(binary: str, seed: int, first_binary: str) -> int:
    prepare_network()
    swarm, poller = Swarm(first_binary, seed), observe.Poller()
    swarm.prepare_directories()
    poller.start_polling(lambda: swarm.samples.append(read_counter()), 0.1)
    for number in MEMBERS:
        poller.start_polling(partial(swarm.poll_member, number), 1)
    for number in VIEWERS:
        poller.start_polling(swarm.members[number].poll_player, 0.25)
    try:
        swarm.run_actions(binary)
    finally:
        poller.stop_polling()
        for process in swarm.processes.values():
            process.kill()
            process.wait()
    swarm.check_traces()
    return swarm.result.print_summary(["budget", *observe.PACK_CHECKS, *observe.LIVE_CHECKS])


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        binaries = [str(Path(argument).resolve()) for argument in [sys.argv[2], *sys.argv[5:]]]
        os.makedirs(sys.argv[3])
        os.chdir(sys.argv[3])
        sys.exit(run_swarm(binaries[0], int(sys.argv[4]), binaries[-1]))
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, __file__, "--inside", *sys.argv[1:]])

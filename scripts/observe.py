#!/usr/bin/env python3
"""Runs a lab scenario and checks the promises without the Go audit.

Usage, as root: observe.py BINARY_DIRECTORY WORK_DIRECTORY SCENARIO [LAB_FLAG...]

The observer joins the lab's namespaces and records what a user can see: status
files, output files, HLS responses and kernel counters. Complete members keep
running, so that faults reach them too. It prints one JSON object and exits with
status 1 if there is a violation. The lab's summary is WORK_DIRECTORY/lab.json.
"""

import hashlib
import json
import re
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

STARTED, RESTORED, OPENED, HELD, WITHDRAWN, COMPLETE, REQUESTED, AGREED, BLOCK_SENT, BLOCK_RECEIVED, RECEIVED, GRANTED = range(1, 13)
PUBLISHED, PLAYED, MISSED = 15, 17, 18
# Polls ignore errors, so a run fails unless it has evaluated these checks.
COMMON_CHECKS = ["budget", "pair bound", "sent half is agreed and requested"]
PACK_CHECKS = ["named file is whole", "complete is true", "restart keeps pieces"]
LIVE_CHECKS = ["segment is listed by its deadline", "outcome is of the next segment"]
FIRST_ORIGIN_PORT = 0x2000
PAIR_BOUND = 2
WRAPPER = """#!/bin/sh
for argument; do shift; [ "$argument" = --exit-on-complete ] || set -- "$@" "$argument"; done
exec '{}/pollen' "$@"
"""
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Event(NamedTuple):
    nanoseconds: int
    content: int
    sequence: int
    piece: int
    other_piece: int
    partner: int
    offset: int
    length: int
    kind: int


def read_events(directory: Path) -> Iterator[Event]:
    for path in sorted(directory.glob("*.trace")):
        for fields in struct.iter_unpack("<qQQQQIII11xB", path.read_bytes()[64:]):
            if fields[-1] == 0:
                break
            yield Event(*fields)


def read_deadlines(feed_directory: Path) -> dict[int, float]:
    return {event.sequence: event.nanoseconds / 1e9 + event.length / 1e3 for event in read_events(feed_directory) if event.kind == PUBLISHED}


def fetch_url(url: str, timeout: float = 2) -> bytes:
    with HTTP_CLIENT.open(url, timeout=timeout) as response:
        return bytes(response.read())


def fetch_playlist(player_url: str) -> str:
    """Returns an empty string if a running viewer lists no segment, in which case it does not respond."""
    fetch_url(player_url + "status.json")  # This fails for a paused viewer.
    try:
        return fetch_url(player_url + "live.m3u8", timeout=0.5).decode()
    except TimeoutError:
        fetch_url(player_url + "status.json", timeout=0.1)
        return ""


class Result:
    """Counts the evaluations of each check and lists the failed ones."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.counts: Counter[str] = Counter()
        self.maxima: dict[str, float] = defaultdict(float)
        self.violations: set[str] = set()

    def record_check(self, name: str, is_met: bool, details: str) -> None:
        with self.lock:
            self.counts[name] += 1
            if not is_met:
                self.violations.add(f"{name}: {details}")

    def record_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = max(self.maxima[name], round(value, 3))

    def print_summary(self, required_checks: list[str]) -> int:
        """Returns the exit code."""
        self.violations.update(f"{name}: never evaluated" for name in COMMON_CHECKS + required_checks if not self.counts[name])
        print(json.dumps({"checks": self.counts, "maxima": self.maxima, "violations": sorted(self.violations)}))
        return int(bool(self.violations))


class Poller:
    """Calls each function periodically in its own thread."""

    def __init__(self) -> None:
        self.stopped = threading.Event()
        self.threads: list[threading.Thread] = []

    def start_polling(self, poll: Callable[[], None], interval: float) -> None:
        def run_loop() -> None:
            while not self.stopped.wait(interval):
                with suppress(OSError, ValueError, KeyError, HTTPException, subprocess.CalledProcessError):  # The node is down or damaged.
                    poll()

        self.threads.append(threading.Thread(target=run_loop))
        self.threads[-1].start()

    def stop_polling(self) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()


class Member:
    """The observations of one member."""

    def __init__(self, disk: Path, records: Path, result: Result) -> None:
        self.disk, self.records, self.result = disk, records, result
        self.number = 0
        self.source_names = [path.name for path in (records / "source").iterdir()]
        self.file_cache: dict[tuple[str, int], bool] = {}
        self.file_checks: list[tuple[str, float, bool, str]] = []
        self.playlists: list[tuple[float, list[int]]] = []  # by request time
        self.segment_hashes: dict[int, bytes] = {}

    def compare_file(self, name: str) -> bool:
        path = self.disk / "output" / name
        key = (name, path.stat().st_ctime_ns)
        if key not in self.file_cache:
            self.file_cache[key] = path.read_bytes() == (self.records / "source" / name).read_bytes()
            self.file_checks.append(("named file is whole", time.time(), self.file_cache[key], name))
        return self.file_cache[key]

    def poll_files(self) -> None:
        status_path = self.disk / "state/status.json"
        status = json.loads(status_path.read_bytes())
        self.number = status["member"]
        valid_count = sum((self.disk / "output" / name).exists() and self.compare_file(name) for name in self.source_names)
        if status["state"] == json.loads(status_path.read_bytes())["state"] == "complete":
            self.file_checks.append(("complete is true", time.time(), valid_count == len(self.source_names), f"{valid_count} valid files"))

    def poll_player(self) -> None:
        url, request_time = (self.disk / "state/player.url").read_text(), time.time()
        playlist = fetch_playlist(url)
        entries = re.findall(r"(DISCONTINUITY\n)?#EXTINF.*\nsegments/(\d+)", playlist)
        numbers = [int(number) for _, number in entries]
        self.playlists.append((request_time, numbers))
        for previous, number, (tag, _) in zip(numbers, numbers[1:], entries[1:]):
            is_ordered = number == previous + 1 or number > previous and tag != ""
            self.result.record_check("playlist ascends and marks gaps", is_ordered, f"{self.disk.name}: {previous}, {number}")
        for number in set(numbers) - set(self.segment_hashes):
            self.segment_hashes[number] = hashlib.sha256(fetch_url(f"{url}segments/{number}.ts")).digest()

    def check_files(self, end_time: float) -> None:
        for name, check_time, is_met, details in self.file_checks:
            if check_time < end_time:
                self.result.record_check(name, is_met, f"member {self.number}: {details}")

    def check_restarts(self, events: list[Event], first_fault_time: float) -> None:
        held: dict[int, set[int]] = defaultdict(set)
        earlier: dict[int, set[int]] = defaultdict(set)
        for event in events:
            if event.kind == STARTED:
                held.clear()
            elif event.kind in (RESTORED, HELD):
                for pieces in (held, earlier):
                    pieces[event.content].update(range(event.piece, event.piece + event.length))
            elif event.kind in (OPENED, WITHDRAWN) and event.nanoseconds / 1e9 < first_fault_time:
                is_kept = event.kind == OPENED and held[event.content] == earlier[event.content]
                self.result.record_check("restart keeps pieces", is_kept, f"member {self.number}")

    def check_partners(self, events: list[Event], giver_traces: dict[int, list[Event]]) -> None:
        """Checks each giver's balance from what the two sides received; the Go audit uses the giver's trace alone."""
        for giver in {event.partner for event in events if event.kind == BLOCK_RECEIVED} & set(giver_traces):
            gifts = [event for event in events if event.kind == BLOCK_RECEIVED and event.offset == 0 and event.partner == giver]
            repayments = [event for event in giver_traces[giver] if event.kind == RECEIVED and event.partner == self.number]
            halves: dict[int, set[tuple[int, int, int]]] = defaultdict(set)
            for event in sorted(gifts + repayments):
                halves[event.kind].add((event.content, event.sequence, event.piece))
                balance = len(halves[BLOCK_RECEIVED]) - len(halves[RECEIVED])
                self.result.record_maximum("pair balance", balance)
                self.result.record_check("pair bound", balance <= PAIR_BOUND, f"{giver} gave {self.number} {balance} pieces")

    def check_trade_rule(self, traces: dict[int, list[Event]]) -> None:
        """Checks this member's swaps; a partner's request is required only if traces has that partner."""
        requests = {
            (number, event.sequence, event.piece)
            for number, events in traces.items()
            for event in events
            if event.kind == REQUESTED and event.partner == self.number
        }
        held: set[tuple[int, int]] = set()
        agreed: set[tuple[int, int, int]] = set()
        for event in traces[self.number]:
            half = (event.partner, event.sequence, event.piece)
            if event.kind == STARTED:
                held.clear()
            elif event.kind in (RESTORED, HELD, WITHDRAWN):
                update = held.difference_update if event.kind == WITHDRAWN else held.update
                update((event.content, event.piece + index) for index in range(max(event.length, 1)))
            elif event.kind == REQUESTED:
                self.result.record_check("requested piece is missing", (event.content, event.piece) not in held, f"member {self.number}: {half}")
            elif event.kind == AGREED:
                agreed.add(half)
            elif event.kind == BLOCK_SENT and event.offset == 0:
                is_swapped = half in agreed and (half in requests or event.partner not in traces)
                self.result.record_check("sent half is agreed and requested", is_swapped, f"member {self.number}: {half}")

    def check_outcomes(self, events: list[Event], deadlines: dict[int, float]) -> None:
        """Checks that each process plays or reports every published segment, in order and in time."""
        successors, previous = dict(pairwise(sorted(deadlines))), None
        for event in events:
            if event.kind == STARTED:
                previous = None
            elif event.kind in (PLAYED, MISSED):
                is_next = previous is None or successors.get(previous) == event.sequence
                self.result.record_check("outcome is of the next segment", is_next, f"member {self.number}: {previous}, {event.sequence}")
                previous = event.sequence
            if event.kind == PLAYED:
                delay = event.nanoseconds / 1e9 - deadlines[event.sequence]
                self.result.record_check("segment is released by its deadline", delay <= 0, f"member {self.number}: {delay:.3f} s late")

    def check_playback(self, events: list[Event], deadlines: dict[int, float], hashes: dict[int, bytes]) -> None:
        self.check_outcomes(events, deadlines)
        missed = {event.sequence for event in events if event.kind == MISSED}
        for number, digest in self.segment_hashes.items():
            details = f"member {self.number}, segment {number}"
            index = next(index for index, (_, numbers) in enumerate(self.playlists) if number in numbers)
            is_late = index > 0 and self.playlists[index - 1][0] > deadlines[number]
            self.result.record_check("segment is listed by its deadline", not is_late, details)
            self.result.record_check("served segment is not reported missed", number not in missed, details)
            self.result.record_check("viewers serve identical bytes", hashes.setdefault(number, digest) == digest, details)
        self.result.counts["segments reported missed"] += len(missed)


CounterSample = tuple[float, float, dict[int, int]]  # start time, end time, bytes by port


def read_counters() -> CounterSample:
    start = time.time()
    text = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return start, time.time(), {int(port, 16): int(count) for port, count in re.findall(r"htb 1:(\w+).*\n Sent (\d+)", text)}


def check_budget(origin: dict[str, Any], port: int, samples: list[CounterSample], result: Result) -> None:
    samples = [sample for sample in samples if port in sample[2]]
    rate, window = origin["bytes_per_second"], origin["window_nanoseconds"] / 1e9
    for index, (start, _, first) in enumerate(samples):
        share = max((last[port] - first[port]) / rate / max(window, end - start) for _, end, last in samples[index:])
        result.record_maximum("budget share", share)
        result.record_check("budget", share <= 1, f"{origin['name']} sent {share:.2f} of its budget")


def check_records(records: Path, members: list[Member], samples: list[CounterSample], result: Result) -> None:
    run = json.loads((records / "run.json").read_text())
    faults = {member["id"]: member.get("disk_faults", []) for member in run["members"]}
    givers = {number for number, entries in faults.items() if all(entry["kind"] != "wiped" for entry in entries)}
    deadlines = read_deadlines(records / "feed")
    hashes: dict[int, bytes] = {}
    end_time = datetime.fromisoformat(run["deadline"]).timestamp()  # The lab then deletes the disks.
    traces = {int(path.name): list(read_events(path)) for path in (records / "members").iterdir()}
    for member in members:
        events = traces.get(member.number, [])
        member.check_partners(events, {giver: traces.get(giver, []) for giver in givers})
        if member.number in faults:  # The number is unknown if no status was read.
            times = (datetime.fromisoformat(entry["time"]).timestamp() for entry in faults[member.number])
            first_fault_time = min(times, default=float("inf"))
            member.check_files(min(first_fault_time, end_time))
            member.check_restarts(events, first_fault_time)
            member.check_trade_rule({number: traces.get(number, []) for number in faults})
            member.check_playback(events, deadlines, hashes)
    for index, origin in enumerate(sorted(run["origins"], key=lambda origin: origin["name"])):
        check_budget(origin, FIRST_ORIGIN_PORT + index, samples, result)


def observe_run(work_directory: Path) -> int:
    """Polls every member until standard input closes, then checks the records."""
    result, poller = Result(), Poller()
    members: dict[Path, Member] = {}
    samples: list[CounterSample] = []

    def find_members() -> None:
        for disk in {path.parents[1] for path in work_directory.glob("data/*/member*/state/status.json")} - set(members):
            if re.fullmatch(r"member\W\d+", disk.name):
                members[disk] = Member(disk, work_directory / "records", result)
                poller.start_polling(members[disk].poll_files, 1)
                if (work_directory / "records/feed").exists():
                    poller.start_polling(members[disk].poll_player, 0.25)

    poller.start_polling(find_members, 1)
    poller.start_polling(lambda: samples.append(read_counters()), 0.1)
    sys.stdin.read()
    poller.stop_polling()
    check_records(work_directory / "records", list(members.values()), samples, result)
    has_pack, has_stream = (any(work_directory.glob(f"records/{name}/*")) for name in ("source", "feed"))
    return result.print_summary(PACK_CHECKS * has_pack + LIVE_CHECKS * has_stream)


def run_lab(binary_directory: Path, work_directory: Path, lab_arguments: list[str]) -> int:
    (work_directory / "data").mkdir(parents=True)
    wrapper = work_directory / "pollen"
    wrapper.write_text(WRAPPER.format(binary_directory))
    wrapper.chmod(0o755)
    flags = [f"--pollen={wrapper}", f"--records={work_directory}/records", f"--data={work_directory}/data", "--json"]
    with (work_directory / "lab.json").open("w") as summary:
        lab = subprocess.Popen([binary_directory / "pollen-lab", "run", *flags, *lab_arguments], stdout=summary)
    # The lab's only child owns the namespaces, and creates the records.
    while not (work_directory / "records").exists():
        if lab.poll() is not None:
            return lab.returncode
        time.sleep(0.05)
    child = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(lab.pid)], text=True).strip()
    command = ["nsenter", "--net", "--mount", "--target", child, sys.executable, str(Path(__file__).resolve()), "--inside", str(work_directory)]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as observer:
        lab.wait()
    return observer.returncode or lab.returncode


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        sys.exit(observe_run(Path(sys.argv[2])))
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    sys.exit(run_lab(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3:]))

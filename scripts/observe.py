"""The observations and checks of exercise.py, which share no code with the Go audit."""

import hashlib
import json
import re
import struct
import subprocess
import threading
import time
import urllib.request
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

STARTED, RESTORED, OPENED, HELD, WITHDRAWN, COMPLETE, REQUESTED, AGREED, BLOCK_SENT, BLOCK_RECEIVED, RECEIVED, GRANTED = range(1, 13)
BANNED, PUBLISHED, PLAYED, MISSED, REMOVED = 13, 15, 17, 18, 20
# Polls ignore errors, so a run fails unless it has evaluated these checks.
COMMON_CHECKS = ["pair bound", "sent half is agreed and requested"]
PACK_CHECKS = ["named file is whole", "complete is true", "restart keeps pieces"]
LIVE_CHECKS = ["segment is listed by its deadline", "outcome is of the next segment"]
PAIR_BOUND = 2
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


def find_unsent_segments(feed_log: str, deadlines: dict[int, float]) -> set[int]:
    """Returns the number that each killed feed may have given a segment that it had not yet published."""
    epochs = [int(text) for text in re.findall(r"broadcasting.* epoch=(\d+)", feed_log)]
    return {start + sum(start <= number < end for number in deadlines) for start, end in pairwise(epochs)} - deadlines.keys()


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

    def __init__(self, disk: Path, result: Result) -> None:
        self.disk, self.result = disk, result
        self.number = 0
        self.playlists: list[tuple[float, list[int]]] = []  # by request time
        self.segment_hashes: dict[int, bytes] = {}

    def poll_player(self) -> None:
        self.poll_playlist((self.disk / "state/player.url").read_text())

    def poll_playlist(self, url: str) -> None:
        request_time = time.time()
        playlist = fetch_playlist(url)
        entries = re.findall(r"(DISCONTINUITY\n)?#EXTINF.*\nsegments/(\d+)", playlist)
        numbers = [int(number) for _, number in entries]
        self.playlists.append((request_time, numbers))
        for previous, number, (tag, _) in zip(numbers, numbers[1:], entries[1:], strict=False):
            is_ordered = number == previous + 1 or number > previous and tag != ""
            self.result.record_check("playlist ascends and marks gaps", is_ordered, f"{self.disk.name}: {previous}, {number}")
        for number in set(numbers) - set(self.segment_hashes):
            self.segment_hashes[number] = hashlib.sha256(fetch_url(f"{url}segments/{number}.ts")).digest()

    def check_restarts(self, events: list[Event]) -> None:
        held: dict[int, set[int]] = defaultdict(set)
        earlier: dict[int, set[int]] = defaultdict(set)
        removed: set[tuple[int, int]] = set()  # by this process, which reports such a piece again if a full disk delays the removal
        for event in events:
            if event.kind == STARTED:
                held.clear()
                removed.clear()
            elif event.kind in (RESTORED, HELD):
                removed -= {(event.content, piece) for piece in range(event.piece, event.piece + event.length)}
                for pieces in (held, earlier):
                    pieces[event.content].update(range(event.piece, event.piece + event.length))
            elif event.kind == REMOVED or event.kind == WITHDRAWN and (event.content, event.piece) in removed:
                removed.add((event.content, event.piece))
                for pieces in (held, earlier):
                    pieces[event.content].discard(event.piece)
            elif event.kind in (OPENED, WITHDRAWN):
                is_kept = event.kind == OPENED and held[event.content] == earlier[event.content]
                self.result.record_check("restart keeps pieces", is_kept, f"member {self.number}")

    def check_partners(self, events: list[Event], giver_traces: dict[int, list[Event]], wipe_times: dict[int, list[int]]) -> None:
        """Checks each giver's balance. A transfer counts from the first block that either side records.

        wipe_times has the nanoseconds at which each giver lost its state. It then numbers its swaps anew, so an equal number is no resent transfer.
        """
        for giver, giver_events in giver_traces.items():
            arrivals = [event for event in events if event.kind == BLOCK_RECEIVED and event.partner == giver]
            own_events = [event for event in giver_events if event.kind in (BLOCK_SENT, RECEIVED) and event.partner == self.number]
            gifts: dict[tuple[int, int, int], set[int]] = defaultdict(set)  # the wipe counts at which each was sent
            repayments: set[tuple[int, ...]] = set()
            gift_count = 0
            for event in sorted(event for event in arrivals + own_events if event.offset == 0 or event.kind == RECEIVED):
                key, wipe_count = (event.content, event.sequence, event.piece), bisect(wipe_times.get(giver, []), event.nanoseconds)
                if event.kind == RECEIVED:
                    repayments.add((*key, wipe_count))
                elif not gifts[key] or event.kind == BLOCK_SENT and wipe_count not in gifts[key]:
                    gifts[key].add(wipe_count)
                    gift_count += 1
                balance = gift_count - len(repayments)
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
            elif event.kind in (RESTORED, HELD, WITHDRAWN, REMOVED):
                update = held.difference_update if event.kind in (WITHDRAWN, REMOVED) else held.update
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


def check_budget(origin: dict[str, Any], port: int, samples: list[CounterSample], result: Result) -> None:
    samples = [sample for sample in samples if port in sample[2]]
    rate, window = origin["bytes_per_second"], origin["window_nanoseconds"] / 1e9
    for index, (start, _, first) in enumerate(samples):
        share = max((last[port] - first[port]) / rate / max(window, end - start) for _, end, last in samples[index:])
        result.record_maximum("budget share", share)
        result.record_check("budget", share <= 1, f"{origin['name']} sent {share:.2f} of its budget")

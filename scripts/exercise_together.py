#!/usr/bin/env python3
"""Checks the promises with entry swaps, uneven swaps, an edition, an embargo, revocations and HTTP readers in one swarm.

Usage, as root: exercise_together.py POLLEN WORK_DIRECTORY SEED [OLDER_POLLEN]

Members, two origins and four coordinators are killed and paused throughout. With OLDER_POLLEN, that build
writes all state and is replaced during the download. The output is that of exercise.py.
"""

import csv
import hashlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import defaultdict
from functools import partial
from pathlib import Path

import observe
from exercise import SERVER_GROUP, get_output, get_state, hash_tree, read_counter, read_trace
from exercise_embargo import Festival

BUDGET, INVITATION_COUNT = 2_000_000, 60_000  # bytes per second; enough members for entry swaps
MEMBERS, FIRST_MEMBERS, SLOW, REVOKED = range(1, 25), range(1, 13), (5, 6, 21, 22), (19, 20)
EDITION_TAKERS, READERS = (4, 6, 12, 22), (1, 4, 6, 9, 12, 15, 21)
REVOCATION_TIMEOUT, COMPLETION_TIMEOUT = 120, 240  # seconds
OWED_PIECE_TIMEOUT = 330  # A member keeps a piece that it owes to a partner until it has run for 5 minutes.
EDITION, SECRET = "Smaller edition", "EMBARGOED"
CORRECTED, TAKEN_DOWN, CANCELLED = "corrected", "taken-down", f"{SECRET}-cancelled"
FILMS = ["first", "second", "third", CORRECTED, TAKEN_DOWN, f"{SECRET}-premiere", CANCELLED]
PIECE_ASSEMBLED, DASHBOARD = 29, "http://127.0.0.1:7480"
CONFIGURATION = f"""budget = "{BUDGET}B/s"
uneven_swaps_percent = 20
coordinators = ["127.0.0.1:7400", "127.0.0.1:7410", "127.0.0.1:7420", "127.0.0.1:7430"]
origins = [{{address = "127.0.0.1:7401", share = 0.5}}, {{address = "127.0.0.1:7411", share = 0.5}}]
"""
SERVER_COMMANDS = {"server": "serve festival", "origin": "origin festival --index=1"}
SERVER_COMMANDS |= {f"coordinator{index}": f"coordinator festival --index={index}" for index in (1, 2, 3)}


class CombinedFestival(Festival):
    """Adds an edition, readers and the servers' faults."""

    def __init__(self, binary: str, seed: int) -> None:
        super().__init__(binary, seed)
        self.release_times = {SECRET: float("inf"), f"<{CANCELLED}>": float("inf")}
        self.contents: dict[str, list[bytes]] = defaultdict(list)  # every version, by the path in the output directory
        self.versions: dict[int, dict[Path, bytes]] = {}  # of the full pack
        self.url_versions: dict[str, set[int]] = {}  # the versions that agree with all responses of a URL
        self.reader_urls: dict[int, set[tuple[str, str]]] = defaultdict(set)
        self.takedown_times: dict[int, float] = {}  # when each member confirmed the takedown of TAKEN_DOWN
        self.samples: list[observe.CounterSample] = []

    def write_film(self, name: str) -> None:
        for source, path, size in (("source", f"{name}.mkv", 4_000_003), ("small", f"{EDITION}/{name}.mp4", 700_001)):
            data = b"".join(f"<{name}>".encode() + self.random.randbytes(4096) for _ in range(size // 4096 + 1))[:size]
            Path(source).mkdir(exist_ok=True)
            Path(source, Path(path).name).write_bytes(data)
            self.contents[path].append(data)
            self.published.add((Path(path), hashlib.sha256(data).digest()))

    def publish_source(self, *flags: str) -> None:
        self.expected_files = hash_tree(Path("source"))
        self.run_command("publish", "festival", "source", "--yes", *flags)
        self.versions[json.loads(self.run_command("status", "festival", "--json"))["version"]] = self.expected_files

    def publish_edition(self) -> None:
        self.run_command("publish", "festival", "small", "--edition", "--yes", "--outside-embargo=*")

    def start_process(self, name: int | str) -> None:
        if isinstance(name, str):
            command = SERVER_COMMANDS[name]
        else:
            command = f"join invitation{name} --output={get_output(name)} --state={get_state(name)} --listen=127.0.0.1:0 --no-port-mapping"
            command += f" --upload-limit={120 if name in SLOW else 300 + name % 4 * 100}kB/s --trace=traces/{name}"
        with open(f"{name}.log", "a") as log:
            group = SERVER_GROUP if isinstance(name, str) else None
            self.processes[name] = subprocess.Popen([self.binary, *command.split(), "--verbose"], stdout=log, stderr=log, group=group)

    def inject_faults(self, fault_count: int) -> None:
        for _ in range(fault_count):
            time.sleep(1)
            names = list(SERVER_COMMANDS) if self.random.random() < 0.15 else [name for name in self.processes if name not in (*SERVER_COMMANDS, *REVOKED)]
            name = self.random.choice(names)
            is_pause = self.random.random() < 0.3
            self.result.counts[f"faults: {'pause' if is_pause else 'crash'} of a {'server' if name in SERVER_COMMANDS else 'member'}"] += 1
            if is_pause:
                self.processes[name].send_signal(signal.SIGSTOP)
                threading.Timer(6, self.processes[name].send_signal, [signal.SIGCONT]).start()
            else:
                self.stop_process(name)
                self.start_process(name)

    def poll_member(self, number: int) -> None:
        status, files = self.read_status(number), hash_tree(get_output(number))
        for path, digest in files.items():
            self.result.record_check("named file is whole", (path, digest) in self.published, f"member {number}: {path}")
        later_status = self.read_status(number)
        if status["state"] == later_status["state"] == "complete" and status["version"] == later_status["version"]:
            self.result.record_check("complete is true", self.versions[status["version"]].items() <= files.items(), f"member {number}: {status}")
        for edition in status.get("editions", []):
            self.result.counts[f"edition {edition['state']}, member {status['state']}"] += 1
        if status.get("taken_down_files", 0) >= 2 and status.get("applied_takedowns") and not status.get("takedown_pending"):
            self.takedown_times.setdefault(number, time.time())
        if self.takedown_times.get(number, float("inf")) < time.time() - 5:
            names = [path for path in hash_tree(get_output(number)) if TAKEN_DOWN in path.name]
            self.result.record_check("confirmed takedown leaves no file", not names, f"member {number}: {names}")
        for secret in filter(self.is_secret, self.release_times):
            found = self.search_disk(number, secret)
            self.result.record_check("secret is unreadable", not (found and self.is_secret(secret)), f"{secret} is in {found}")

    def search_disk(self, number: int, text: str) -> list[str]:
        output = subprocess.run(["grep", "-rlsF", text, f"member{number}"], capture_output=True, text=True, check=False).stdout
        return [*output.splitlines(), *map(str, Path(f"member{number}").rglob(f"*{text}*"))]

    def poll_reader(self, number: int) -> None:
        """Reads a random range, from a new or an earlier URL."""
        path, request_time = self.random.choice(list(self.contents)), time.time()
        url = subprocess.run([self.binary, "files", "url", str(get_state(number)), path], capture_output=True, text=True, check=False).stdout.strip()
        if url:
            self.result.record_check("embargoed film has no URL", SECRET not in path or not self.is_secret(SECRET), f"member {number}: {path}")
            self.reader_urls[number].add((path, url))
        elif self.reader_urls[number]:
            path, url = self.random.choice(sorted(self.reader_urls[number]))
        else:
            return
        start, data = self.random.randrange(len(self.contents[path][0])), b""
        try:
            with observe.HTTP_CLIENT.open(urllib.request.Request(url, headers={"Range": f"bytes={start}-{start + 1_500_000}"}), timeout=4) as response:
                self.result.counts[f"HTTP {response.status}"] += 1
                while chunk := response.read1(1 << 16):
                    data += chunk
        except urllib.error.HTTPError as error:
            self.result.counts[f"HTTP {error.code}"] += 1
        finally:
            if data:
                self.check_response(number, path, url, start, data, request_time)

    def check_response(self, number: int, path: str, url: str, start: int, data: bytes, request_time: float) -> None:
        matching = {index for index, contents in enumerate(self.contents[path]) if contents[start : start + len(data)] == data}
        self.url_versions[url] = self.url_versions.get(url, matching) & matching
        self.result.counts["edition bytes served" if EDITION in path else "bytes served"] += len(data)
        self.result.record_check("URL serves one version", bool(self.url_versions[url]), f"member {number}: {path} at {start}")
        is_removed = CANCELLED in path or TAKEN_DOWN in path and request_time > self.takedown_times.get(number, float("inf"))
        self.result.record_check("taken-down film is not served", not is_removed, f"member {number}: {path}")

    def poll_dashboard(self) -> None:
        rows = csv.DictReader(observe.fetch_url(f"{DASHBOARD}/members.csv?status=complete", 10).decode("utf-8-sig").splitlines())
        for row in rows:
            number = int(next(iter(row.values())))
            names = {path.name for path in get_output(number).glob("*.mkv")}
            self.result.record_check("dashboard's complete is true", {"first.mkv", "second.mkv", "third.mkv"} <= names, str(row))

    def revoke_member(self, number: int) -> None:
        self.run_command("revoke", "festival", str(number))
        process, start = self.processes.pop(number), time.time()

        def wait_for_exit() -> None:
            while process.poll() is None and time.time() < start + REVOCATION_TIMEOUT:
                time.sleep(0.2)
            self.result.record_check("revoked member exits", process.poll() == 1, f"member {number}")
            self.result.record_maximum("seconds until a revoked member exits", time.time() - start)
            process.kill()

        threading.Thread(target=wait_for_exit).start()

    def start_swarm(self) -> None:
        for name in FILMS:
            self.write_film(name)
        self.run_command("init", "festival")
        Path("festival/pollen.toml").write_text(CONFIGURATION)
        for number, invitation in zip(MEMBERS, self.run_command("invite", "festival", f"--count={INVITATION_COUNT}").split(), strict=False):
            Path(f"invitation{number}").write_text(invitation)
        self.publish_source("--deadline=200s", "--piece-size=256KiB", f"--embargo={SECRET}*", "--outside-embargo=*")
        for process_name in list[int | str]([*SERVER_COMMANDS, *FIRST_MEMBERS]):
            self.start_process(process_name)
        time.sleep(20)

    def replace_binary(self, binary: str) -> None:
        """Without an older build, this is a crash of every process."""
        self.binary = binary
        for name in list(self.processes):
            self.stop_process(name)
            self.start_process(name)

    def run_actions(self) -> None:
        self.publish_edition()
        self.inject_faults(30)  # The first copy ends, so later members barter for their first pieces.
        for number in sorted(set(MEMBERS) - set(FIRST_MEMBERS)):
            self.start_process(number)
        time.sleep(5)
        for number in EDITION_TAKERS:
            self.run_command("files", "edition", str(get_state(number)), "always")
        self.inject_faults(35)
        self.revoke_member(REVOKED[0])
        self.run_command("takedown", "festival", f"{CANCELLED}.mkv", "--yes")
        self.inject_faults(10)
        self.write_film(CORRECTED)
        self.publish_source("--outside-embargo=*")
        self.inject_faults(10)
        self.run_command("takedown", "festival", f"{TAKEN_DOWN}.mkv", "--yes")  # The edition is suspended.
        self.inject_faults(10)
        for name in (CANCELLED, TAKEN_DOWN):
            Path(f"small/{name}.mp4").unlink()
        self.publish_edition()
        self.revoke_member(REVOKED[1])
        self.inject_faults(10)
        self.release_times[SECRET] = time.time()
        self.run_command("release", "festival", "1", "--yes")
        self.inject_faults(15)
        for name in (CANCELLED, TAKEN_DOWN):
            Path(f"source/{name}.mkv").unlink()
        self.publish_source()
        self.inject_faults(10)

    def is_complete(self, number: int) -> bool:
        status = self.read_status(number)
        return (status["state"], status.get("version")) == ("complete", max(self.versions)) and self.expected_files.items() <= hash_tree(
            get_output(number)
        ).items()

    def check_outputs(self) -> None:
        start, members = time.time(), sorted(set(MEMBERS) - set(REVOKED))
        while time.time() < start + COMPLETION_TIMEOUT and not all(map(self.is_complete, members)):
            time.sleep(1)
        self.result.record_maximum("seconds from the last fault to completion", time.time() - start)
        for number in members:
            self.result.record_check("member completes", self.is_complete(number), str(self.read_status(number)))
        start = time.time()
        for number in members:
            while (found := self.search_disk(number, f"<{TAKEN_DOWN}>")) and time.time() < start + OWED_PIECE_TIMEOUT:
                time.sleep(2)
            self.result.record_check("taken-down contents are deleted", not found, str(found))

    def check_traces(self) -> None:
        traces = {number: read_trace(number) for number in MEMBERS}
        for number, events in traces.items():
            member = observe.Member(Path(f"member{number}"), self.result)
            member.number = number
            member.check_partners(events, traces, {})
            member.check_trade_rule(traces)
            member.check_restarts(events)
            self.result.record_check("no partner sends invalid data", all(event.kind != observe.BANNED for event in events), f"member {number}")
            self.result.counts["pieces assembled"] += sum(event.kind == PIECE_ASSEMBLED for event in events)
            self.result.counts["fragments swapped"] += sum(event.kind == observe.RECEIVED and event.piece >> 56 == 0xFE for event in events)
            self.result.counts["bytes donated"] += self.read_status(number).get("donated_bytes", 0)
        observe.check_budget({"name": "all servers", "bytes_per_second": BUDGET, "window_nanoseconds": 10e9}, 0, self.samples, self.result)


def run_festival(binary: str, seed: int, first_binary: str) -> int:
    subprocess.run("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1".split(), check=True)
    rules = f"""add table inet egress; add counter inet egress server
        add chain inet egress output {{ type filter hook output priority 0; }}
        add rule inet egress output th sport 7480 accept
        add rule inet egress output th sport 7400-7431 counter name server accept
        add rule inet egress output meta skgid {SERVER_GROUP} counter name server"""
    subprocess.run(["nft", rules], check=True)
    festival, poller = CombinedFestival(first_binary, seed), observe.Poller()
    try:
        festival.start_swarm()
        festival.replace_binary(binary)
        poller.start_polling(lambda: festival.samples.append(read_counter()), 0.2)
        poller.start_polling(festival.poll_dashboard, 3)
        for number in MEMBERS:
            poller.start_polling(partial(festival.poll_member, number), 3)
        for number in READERS:
            poller.start_polling(partial(festival.poll_reader, number), 0.5)
        festival.run_actions()
        festival.check_outputs()
    except subprocess.CalledProcessError as error:
        festival.result.record_check("command succeeds", False, f"{error.cmd}: {error.stderr}")
    finally:
        poller.stop_polling()
        for name in list(festival.processes):
            festival.stop_process(name)
    festival.check_traces()
    required_checks = ["budget", "secret is unreadable", "URL serves one version", "revoked member exits", "fragments swapped", "edition bytes served"]
    return festival.result.print_summary([*observe.PACK_CHECKS, *required_checks])


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        binaries = [str(Path(argument).resolve()) for argument in [sys.argv[2], *sys.argv[5:]]]
        os.makedirs(sys.argv[3])
        os.chdir(sys.argv[3])
        sys.exit(run_festival(binaries[0], int(sys.argv[4]), binaries[-1]))
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--inside", *sys.argv[1:]])

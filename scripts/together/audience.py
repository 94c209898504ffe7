"""Real servers in a network namespace of their own, and the processes of "pollen-lab load" that emulate their members."""

import argparse
import http.client
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.parse
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any, NamedTuple

from together.machines import LINK_OPTIONS, run_shell, use_namespace

Figures = dict[str, Any]
Process = subprocess.Popen[bytes]

SERVER_HOST, MEMBER_HOST, MEMBER_RANGE = "198.19.0.1", "198.19.0.2", "198.18.0.0/16"
FIRST_PORT, FIRST_DASHBOARD_PORT = 7400, 7300
# A member has up to three connections, but rarely more than two, and a process may have only 20,000 descriptors.
MEMBERS_PER_GENERATOR = 8000
DOWNLOAD_COUNT = 200
WINDOW_SECONDS = 10
COUNTER_INTERVAL_SECONDS, MEMORY_INTERVAL_SECONDS = 0.05, 0.5
FAULT_EVENTS = ("lost", "viewer-lost", "origin-dial-failed", "no-patch")


class CounterSample(NamedTuple):
    """The servers' sent bytes, which were read between start_time and end_time."""

    start_time: float
    end_time: float
    member_bytes: int
    server_bytes: int


def compute_fullest_window(samples: list[CounterSample], rate: float) -> float:
    """Returns the highest ratio of sent bytes to the budget in any interval of about WINDOW_SECONDS. A shorter one counts as that long."""
    peak, first = 0.0, 0
    for end in samples:
        while end.end_time - samples[first].start_time > WINDOW_SECONDS and samples[first] is not end:
            first += 1
        for start in samples[max(first - 1, 0) : first + 1]:
            sent_bytes = end.member_bytes + end.server_bytes - start.member_bytes - start.server_bytes
            peak = max(peak, sent_bytes / rate / max(WINDOW_SECONDS, end.end_time - start.start_time))
    return peak


def read_cpu_seconds(processes: list[Process]) -> dict[int, float]:
    seconds = {}
    for process in processes:
        with suppress(OSError):
            seconds[process.pid] = sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return seconds


def read_anonymous_bytes(process: Process) -> int:
    with suppress(OSError):
        if match := re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
            return int(match[1]) * 1024
    return 0


class Audience:
    """It works in the current directory. Members, commands and the broadcaster run in the calling process's namespace."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.member_count = options, int(options.members)
        self.pack_names = ["", *(f"Day {number}" for number in range(1, options.packs))]
        if options.server_cores:
            os.sched_setaffinity(0, os.sched_getaffinity(0) - options.server_cores)
        self.servers: dict[str, Process] = {}
        self.server_arguments: dict[str, list[object]] = {}
        self.generators: list[Process] = []
        self.downloads: Process | None = None
        self.event_offsets: dict[Path, int] = {}
        self.events: dict[str, list[tuple[float, int]]] = defaultdict(list)  # the time and the member, by the name without its number
        self.samples: list[CounterSample] = []
        self.peak_bytes: Counter[str] = Counter()
        run_shell(f"""echo 131072 > /proc/sys/net/ipv4/tcp_child_ehash_entries; ip netns add servers; ip route add local {MEMBER_RANGE} dev lo
            ip link add members {LINK_OPTIONS} type veth peer name servers {LINK_OPTIONS} netns servers
            ip address add {MEMBER_HOST}/24 dev members; ip link set members up; echo 10000 65000 > /proc/sys/net/ipv4/ip_local_port_range
            ip -n servers link set lo up mtu 1500 {LINK_OPTIONS}; ip -n servers address add {SERVER_HOST}/24 dev servers; ip -n servers link set servers up
            ip -n servers route add default via {MEMBER_HOST}""")
        threading.Thread(target=self.collect_counters, daemon=True).start()
        threading.Thread(target=self.collect_memory, daemon=True).start()

    def collect_counters(self) -> None:
        with use_namespace("servers"):
            while True:
                start_time = time.monotonic()
                rows = {line.split(":")[0].strip(): line.split(":")[1].split() for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]}
                server_bytes = int(rows["lo"][8]) + 14 * int(rows["lo"][9])  # Loopback counts no Ethernet headers.
                self.samples.append(CounterSample(start_time, time.monotonic(), int(rows["servers"][8]), server_bytes))
                time.sleep(COUNTER_INTERVAL_SECONDS)

    def collect_memory(self) -> None:
        while True:
            byte_counts = {name: read_anonymous_bytes(process) for name, process in list(self.servers.items())}
            self.peak_bytes |= Counter(all=sum(byte_counts.values()), first=byte_counts.get("server-0", 0))
            time.sleep(MEMORY_INTERVAL_SECONDS)

    def measure_step(self, run_step: Callable[["Audience"], Figures]) -> Figures:
        """Returns the figures of run_step, with the egress, memory and CPU time until the last window that it has touched."""
        first_sample, start_time, self.peak_bytes = len(self.samples) - 1, time.time(), Counter()
        start_seconds = read_cpu_seconds([*self.servers.values(), *self.generators])
        figures = run_step(self)
        time.sleep(WINDOW_SECONDS)
        samples = self.samples[max(first_sample - int(WINDOW_SECONDS / COUNTER_INTERVAL_SECONDS), 0) :]
        figures |= {"seconds": time.time() - start_time, "fullest_window": compute_fullest_window(samples, self.options.budget)}
        figures["to_members_mb"] = (samples[-1].member_bytes - self.samples[first_sample].member_bytes) / 1e6
        figures["between_servers_mb"] = (samples[-1].server_bytes - self.samples[first_sample].server_bytes) / 1e6
        figures |= {"server_memory_mb": self.peak_bytes["all"] // 10**6, "first_server_memory_mb": self.peak_bytes["first"] // 10**6}
        for name, processes in (("server", list(self.servers.values())), ("generator", self.generators)):
            figures[f"{name}_cpu_seconds"] = sum(seconds - start_seconds.get(pid, 0) for pid, seconds in read_cpu_seconds(processes).items())
        return figures | {name: count for name in FAULT_EVENTS if (count := self.count_event(name, start_time))}

    def start_process(self, log_name: str, program: str, *arguments: object, namespace: str = "", **environment: str) -> Process:
        with open(f"{log_name}.log", "ab") as log, use_namespace(namespace) if namespace else nullcontext():
            command = [str(self.options.programs / program), *map(str, arguments)]
            if namespace and self.options.server_cores:
                command = ["taskset", "--cpu-list", ",".join(map(str, self.options.server_cores)), *command]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | environment)

    def run_command(self, name: str, *arguments: object) -> None:
        """Runs the command called name on the operator directory."""
        if self.start_process("commands", "pollen", *name.split(), "operator", *arguments).wait():
            raise RuntimeError(f"pollen {name} has failed: {Path('commands.log').read_text()[-1000:]}")

    def find_source(self, pack_name: str) -> Path:
        return Path(f"source {pack_name}".strip()).resolve()

    def publish_pack(self, name: str, *flags: object) -> None:
        self.run_command("publish", self.find_source(name), "--yes", "--outside-embargo", "*", *(["--pack", name] if name else []), *flags)

    def list_addresses(self, count: int, port_offset: int) -> list[str]:
        return [f"{SERVER_HOST}:{FIRST_PORT + 2 * index + port_offset}" for index in range(count)]

    def apply_settings(self, extra_line: str = "") -> None:
        origins = self.list_addresses(self.options.origins or self.options.servers, 1)
        lines = [f'budget = "{self.options.budget}B/s"', extra_line, f"coordinators = {json.dumps(self.list_addresses(self.options.servers, 0))}"]
        lines += [(f'[packs."{name}"]\n' if name else "") + f'source_directory = "{self.find_source(name)}"' for name in self.pack_names]
        lines += [f'[[origins]]\naddress = "{address}"\nshare = {10**6 // len(origins) / 10**6}' for address in origins]
        Path("operator/pollen.toml").write_text("\n".join(lines) + "\n")
        self.run_command("apply")

    def start_festival(self, publish_flags: list[str]) -> None:
        """Invites, publishes each pack, issues the servers' keys and starts them."""
        self.run_command("init", "--address", f"{SERVER_HOST}:{FIRST_PORT}", "--budget", f"{self.options.budget}B/s")
        self.apply_settings()
        self.run_command("invite", "--count", self.member_count + self.options.unused)
        Path("commands.log").unlink()  # It has the invitations.
        for name in self.pack_names:
            self.publish_pack(name, "--deadline", "36h", *([] if name else publish_flags))
        origins = self.list_addresses(self.options.origins or self.options.servers, 1)
        for index, address in enumerate(self.list_addresses(self.options.servers, 0)):
            dashboard = f"127.0.0.1:{FIRST_DASHBOARD_PORT + index}" if index < self.options.dashboards else "off"
            names = ["--name", address] if self.options.origins else ["--coordinator-name", address, "--origin-name", origins[index]]
            self.add_server(f"server-{index}", "coordinator" if self.options.origins else "serve", *names, "--dashboard", dashboard)
        for index, address in enumerate(origins[: self.options.origins]):
            self.add_server(f"origin-{index}", "origin", "--name", address)
        self.start_servers(list(self.server_arguments))
        self.wait_for_dashboard(time.time(), lambda summary: all(server["state"] == "ready" for server in summary["servers"]))

    def add_server(self, name: str, command: str, *flags: str) -> None:
        directory = name if self.server_arguments else "operator"
        if self.server_arguments:
            self.run_command("key issue", name, f"{name}/keys")
        self.server_arguments[name] = [command, directory, *flags]

    def start_servers(self, names: list[str]) -> None:
        for name in names:
            self.servers[name] = self.start_process(name, "pollen", *self.server_arguments[name], namespace="servers")
        start_time = time.time()
        while not self.fetch_summary():
            if time.time() > start_time + self.options.timeout or any(process.poll() is not None for process in self.servers.values()):
                raise RuntimeError("a server has not started; its log has the cause")
            time.sleep(0.2)

    def stop_servers(self, names: list[str], is_kill: bool) -> None:
        for name in names:
            self.servers[name].send_signal(signal.SIGKILL if is_kill else signal.SIGTERM)
        for name in names:
            self.servers[name].wait()

    def start_members(self) -> None:
        for offset in range(0, self.member_count, MEMBERS_PER_GENERATOR):
            path, count = Path(f"events-{offset}.txt"), min(MEMBERS_PER_GENERATOR, self.member_count - offset)
            path.touch()
            self.event_offsets[path] = 0
            flags = ["--offset", offset, "--count", count, "--over", f"{self.options.join_seconds}s", "--hold", "24h", "--events", path]
            flags += ["--complete-percent", self.options.complete_percent, "--sources", MEMBER_RANGE, "--dials", self.options.dials]
            self.generators.append(self.start_process(f"members-{offset}", "pollen-lab", "load", "coordinator", "operator", *flags, GOMAXPROCS="2"))

    def start_downloads(self) -> None:
        count = min(DOWNLOAD_COUNT, self.member_count)
        Path("downloads.log").unlink(missing_ok=True)
        self.downloads = self.start_process("downloads", "pollen-lab", "load", "origin", "operator", "--count", count, "--over", "5s", "--hold", "24h")

    def stop_downloads(self) -> Figures:
        """Returns the downloads' wait for their first piece, or nothing if none have run."""
        if self.downloads is None:
            return {}
        self.downloads.send_signal(signal.SIGINT)
        self.downloads.wait()
        self.downloads = None
        return {"first_piece": json.loads(Path("downloads.log").read_text().splitlines()[-1])["answer"]}

    def start_broadcast(self, *flags: str) -> None:
        self.start_process("broadcast", "pollen", "broadcast", "operator", *flags)

    def read_events(self) -> None:
        for path, offset in self.event_offsets.items():
            with path.open("rb") as file:
                file.seek(offset)
                data = file.read().rpartition(b"\n")[0]
            self.event_offsets[path] += len(data) + bool(data)
            for milliseconds, member, name in map(str.split, data.decode().splitlines()):
                self.events[name.rstrip("0123456789").rstrip("-")].append((int(milliseconds) / 1000, int(member)))

    def list_delays(self, name: str, start_time: float) -> list[float]:
        """Returns, in ascending order, the seconds from start_time to each member's first event called name."""
        self.read_events()
        return sorted({member: when - start_time for when, member in reversed(self.events[name]) if when >= start_time}.values())

    def count_event(self, name: str, start_time: float) -> int:
        return len(self.list_delays(name, start_time))

    def wait_for_event(self, name: str, start_time: float, expected_count: int | None = None, extra_seconds: float = 0) -> Figures:
        expected_count = self.member_count if expected_count is None else expected_count
        while len(delays := self.list_delays(name, start_time)) < expected_count and time.time() < start_time + self.options.timeout + extra_seconds:
            time.sleep(2)
        ranks = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1}
        seconds = {key: round(delays[round(rank * (len(delays) - 1))], 1) for key, rank in ranks.items() if delays}
        return {name: {"count": len(delays)} | seconds} | ({"is_missed": True} if len(delays) < expected_count else {})

    def fetch_summary(self, server: int = 0, pack_name: str = "") -> Figures:
        """Returns nothing if the dashboard of server does not answer."""
        connection = http.client.HTTPConnection("127.0.0.1", FIRST_DASHBOARD_PORT + server, timeout=30)
        with suppress(OSError, ValueError), use_namespace("servers"):
            connection.request("GET", "/api/summary?pack=" + urllib.parse.quote(pack_name))
            return dict(json.loads(connection.getresponse().read()))
        return {}

    def wait_for_dashboard(self, start_time: float, condition: Callable[[Figures], bool], server: int = 0, pack_name: str = "") -> Figures:
        alerts: set[str] = set()
        end_time = start_time + self.options.timeout
        while not (is_met := bool(summary := self.fetch_summary(server, pack_name)) and condition(summary)) and time.time() < end_time:
            alerts |= set(summary.get("server_alerts", []))
            time.sleep(2)
        Path("last-summary.json").write_text(json.dumps(summary))
        return {"dashboard_seconds": time.time() - start_time} | ({"alerts": sorted(alerts)[:3]} if alerts else {}) | ({} if is_met else {"is_missed": True})

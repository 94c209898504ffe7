"""Machines with their own network namespace, router and ext4 disk, and the faults that hit them.

The calling process's namespace is the backbone between them. It has no route to any other network.
"""

import ctypes
import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import observe

PUBLIC, NAT, SYMMETRIC_NAT, NO_UDP = "public", "NAT", "symmetric NAT", "no UDP"
DISK_SIZE = 256 << 20
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
LIBC = ctypes.CDLL(None, use_errno=True)
LINK_OPTIONS = "gso_max_size 1500 gso_max_segs 1"  # The counter must see each packet's headers.


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def signal_group(process: subprocess.Popen[bytes], signal_number: int) -> None:
    """The group includes the trial of a new build."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal_number)


def enter_namespaces(work_directory: str) -> None:
    """Re-executes the script in private namespaces, so that no packet, mount or process outlives it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    os.makedirs(work_directory)
    os.chdir(work_directory)
    run_shell("""mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; mount --make-rshared /
        ip link set lo up; ip address add 198.18.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
        nft 'add table ip backbone; add counter ip backbone servers
            add set ip backbone servers { type ipv4_addr; }; add set ip backbone isolated { type ipv4_addr; }
            add chain ip backbone prerouting { type filter hook prerouting priority 0; }
            add rule ip backbone prerouting ip saddr @servers counter name servers
            add rule ip backbone prerouting ip saddr @isolated drop
            add chain ip backbone postrouting { type filter hook postrouting priority 0; }
            add rule ip backbone postrouting ip daddr @isolated drop'""")


def read_server_counter() -> observe.CounterSample:
    start = time.time()
    counter = json.loads(subprocess.check_output("nft --json list counter ip backbone servers".split()))["nftables"][1]["counter"]
    return start, time.time(), {0: counter["bytes"] + 14 * counter["packets"]}  # with Ethernet headers


@contextmanager
def use_namespace(name: str) -> Iterator[None]:
    """Moves the calling thread, with the sockets and processes that it creates, into a network namespace."""
    with open("/proc/thread-self/ns/net") as former, open(f"/run/netns/{name}") as target:
        if LIBC.setns(target.fileno(), 0):
            raise RuntimeError(f"setns to {name} failed with errno {ctypes.get_errno()}")
        try:
            yield
        finally:
            LIBC.setns(former.fileno(), 0)


class Record(observe.Result):
    """Also writes each command, request, answer and fault to record.jsonl."""

    def __init__(self) -> None:
        super().__init__()
        self.file = open("record.jsonl", "w", buffering=1)

    def record_event(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.file.write(json.dumps({"time": round(time.time(), 3), "kind": kind, **fields}) + "\n")

    def record_check(self, name: str, is_met: bool, details: str) -> None:
        super().record_check(name, is_met, details)
        if not is_met:
            self.record_event("violation", name=name, details=details)


class Machine:
    """One computer. Its disk is mounted at the directory with its name, and its logs and traces are outside that."""

    def __init__(self, name: str, index: int, network: str, record: Record) -> None:
        self.name, self.record, self.address = name, record, f"198.18.{index}.2"
        self.router = f"router-{name}"  # Other devices of the household run here.
        self.commands: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.start_times: list[float] = []
        self.disk_lock = threading.Lock()  # held while another program than the machine's own uses the disk
        self.fault_lock = threading.Lock()
        self.create_network(index, network)
        run_shell(f"mkdir -p {name} images logs; truncate -s {DISK_SIZE} images/{name}; mkfs.ext4 -q -m 0 -b 4096 images/{name}")
        self.boot_machine()

    def create_network(self, index: int, network: str) -> None:
        edge = self.name if network == PUBLIC else self.router
        run_shell(f"""ip netns add {edge}
            ip link add uplink{index} up {LINK_OPTIONS} type veth peer name wan {LINK_OPTIONS} netns {edge}
            ip address add 198.18.{index}.1/24 dev uplink{index}; ip route add {self.address} dev uplink{index} src 198.18.0.1
            ip -n {edge} link set lo up; ip -n {edge} link set wan up
            ip -n {edge} address add {self.address}/24 dev wan; ip -n {edge} route add default via 198.18.{index}.1""")
        if network == PUBLIC:
            return
        run_shell(f"""ip netns add {self.name}; ip netns exec {edge} sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
            ip -n {edge} link add lan up type veth peer name eth0 netns {self.name}; ip -n {edge} address add 192.168.1.1/24 dev lan
            ip -n {self.name} link set lo up; ip -n {self.name} link set eth0 up
            ip -n {self.name} address add 192.168.1.2/24 dev eth0; ip -n {self.name} route add default via 192.168.1.1
            ip netns exec {edge} nft 'add table ip router
                add chain ip router postrouting {{ type nat hook postrouting priority srcnat; }}
                add rule ip router postrouting oifname wan masquerade {"fully-random" * (network == SYMMETRIC_NAT)}
                add chain ip router input {{ type filter hook input priority 0; }}
                add rule ip router input iifname wan ct state new drop
                add chain ip router forward {{ type filter hook forward priority 0; }}
                add rule ip router forward meta l4proto udp {"drop" if network == NO_UDP else "accept"}'""")

    def count_egress(self) -> None:
        run_shell(f"nft add element ip backbone servers '{{ {self.address} }}'")

    def boot_machine(self) -> None:
        """Pollen recognizes a reboot by the boot ID, and keeps markers in /dev/shm."""
        self.volatile_directory = Path(f"/run/boot-{uuid.uuid4()}")
        (self.volatile_directory / "shm").mkdir(parents=True)
        (self.volatile_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        run_shell(f"mount -o loop images/{self.name} {self.name}")

    def build_command(self, arguments: list[str], is_on_backbone: bool = False) -> list[str]:
        """With is_on_backbone, the process has this machine's disk, but its traffic does not count as this machine's."""
        setup = f"mount --bind {self.volatile_directory}/shm /dev/shm; mount --bind {self.volatile_directory}/boot_id /proc/sys/kernel/random/boot_id"
        network = [] if is_on_backbone else ["nsenter", f"--net=/run/netns/{self.name}"]
        environment = ["env", "-i", f"PATH={os.environ['PATH']}", f"HOME={Path(self.name).absolute()}/home"]
        return [*network, "unshare", "--mount", "--propagation=slave", *environment, "sh", "-ec", f'{setup}; exec "$@"', "sh", *arguments]

    def run_command(self, *arguments: str, is_on_backbone: bool = False) -> subprocess.CompletedProcess[str]:
        with self.disk_lock:
            result = subprocess.run(self.build_command(list(arguments), is_on_backbone), capture_output=True, text=True, check=False)
        output = result.stdout[:4000] + result.stderr
        self.record.record_event("command", machine=self.name, arguments=arguments[1:], exit_code=result.returncode, output=output)
        return result

    def start_process(self, role: str, arguments: list[str] | None = None) -> None:
        """Without arguments, it repeats the role's last command. Only the ticket shop's API runs on the backbone."""
        self.commands[role] = arguments or self.commands[role]
        with open(f"logs/{self.name}-{role}.log", "a") as log:
            command = self.build_command(self.commands[role], role == "shop")
            self.start_times.append(time.time())
            self.processes[role] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def kill_process(self, role: str) -> None:
        process = self.processes.pop(role)
        self.record.record_check("process runs until it is killed", process.poll() is None, f"{role} on {self.name}: exit code {process.returncode}")
        signal_group(process, signal.SIGKILL)
        process.wait()

    def kill_processes(self) -> list[str]:
        roles = list(self.processes)
        for role in roles:
            self.kill_process(role)
        return roles

    def crash_processes(self, duration: float) -> None:
        roles = self.kill_processes()
        time.sleep(duration / 4)
        for role in roles:
            self.start_process(role)

    def pause_processes(self, duration: float) -> None:
        for process in self.processes.values():
            signal_group(process, signal.SIGSTOP)
        time.sleep(duration)
        for process in self.processes.values():
            signal_group(process, signal.SIGCONT)

    @contextmanager
    def drop_packets(self) -> Iterator[None]:
        run_shell(f"nft add element ip backbone isolated '{{ {self.address} }}'")
        yield
        run_shell(f"nft delete element ip backbone isolated '{{ {self.address} }}'")

    def cut_network(self, duration: float) -> None:
        with self.drop_packets():
            time.sleep(duration)

    def cut_power(self, duration: float) -> None:
        """Discards every write that was not synced, and the packets that close the machine's connections."""
        with self.disk_lock, self.drop_packets():
            roles = self.kill_processes()
            descriptor = os.open(self.name, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
            run_shell(f"ip netns exec {self.name} ss --kill --tcp >/dev/null 2>&1; until umount {self.name} 2>/dev/null; do sleep 0.1; done")
            time.sleep(duration / 4)
            self.boot_machine()
        for role in roles:
            self.start_process(role)

    def fill_disk(self, duration: float) -> None:
        filler = Path(self.name, "filler")
        with suppress(OSError), filler.open("wb", buffering=0) as file:
            for size in (1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
        time.sleep(duration)
        filler.unlink(missing_ok=True)

    def inject_fault(self, fault: Callable[["Machine", float], None], duration: float) -> threading.Thread:
        """Runs fault in a new thread, after the machine's earlier faults."""

        def run_fault() -> None:
            with self.fault_lock:
                self.record.record_event("fault", machine=self.name, fault=fault.__name__, duration=round(duration, 1))
                self.record.counts[f"faults: {fault.__name__} of a {self.name.rstrip('0123456789')}"] += 1
                fault(self, duration)

        thread = threading.Thread(target=run_fault)
        thread.start()
        return thread


FAULTS = [Machine.crash_processes, Machine.pause_processes, Machine.cut_network, Machine.cut_power, Machine.fill_disk]

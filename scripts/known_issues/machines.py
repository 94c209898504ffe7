"""Server machines, each with its own network namespace and the ports of the runbook, and DNS names for them."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import IO

import harness

HOSTS_PATH = harness.WORK_DIRECTORY / "hosts"
HEALTH_ADDRESS = "127.0.0.1:7480"
FETCH_PROGRAM = "import http.client, sys; c = http.client.HTTPConnection(sys.argv[1]); c.request('GET', sys.argv[2]); print(c.getresponse().read().decode())"


def enter_namespaces() -> None:
    harness.enter_namespaces()
    HOSTS_PATH.touch()
    subprocess.run(["mount", "--bind", HOSTS_PATH, "/etc/hosts"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


class Machine:
    def __init__(self, number: int) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        assert harness.wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
        self.link, self.address, gateway = f"link{number}", f"10.77.{number}.2", f"10.77.{number}.1"
        self.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        outer = f"link add {self.link} type veth peer name eth0 netns {holder.pid}\naddress add {gateway}/24 dev {self.link}\nlink set {self.link} up\n"
        inner = f"link set lo up\nlink set eth0 gso_max_segs 1 up\naddress add {self.address}/24 dev eth0\nroute add default via {gateway}\n"
        subprocess.run(["ip", "-batch", "-"], input=outer, text=True, check=True)
        subprocess.run([*self.prefix, "ip", "-batch", "-"], input=inner, text=True, check=True)

    def start_server(self, role: str, directory: Path, index: int = 0, log: IO[str] = sys.stderr) -> harness.Process:
        """Returns once the machine's /readyz succeeds. A coordinator has no such page, and is not awaited."""
        flags = {"serve": ["--dashboard", HEALTH_ADDRESS], "origin": ["--health", HEALTH_ADDRESS, f"--index={index}"], "coordinator": [f"--index={index}"]}
        process = harness.start_pollen(role, directory, *flags[role], prefix=self.prefix, log=log)
        assert role == "coordinator" or harness.wait_until(lambda: self.fetch_page("/readyz") == "ok", 30), f"{role} is not ready"
        return process

    def fetch_page(self, path: str) -> str:
        """Returns the body, also of an error, or an empty string without an answer."""
        return subprocess.run([*self.prefix, sys.executable, "-c", FETCH_PROGRAM, HEALTH_ADDRESS, path], capture_output=True, text=True).stdout.strip()

    def get_sent_bytes(self) -> int:
        return int(re.findall(rf"{self.link}: *(\d+)", Path("/proc/self/net/dev").read_text())[0])


def set_names(**machines: Machine) -> None:
    """Makes NAME.test resolve to each machine."""
    HOSTS_PATH.write_text("127.0.0.1 localhost\n" + "".join(f"{machine.address} {name}.test\n" for name, machine in machines.items()))


def apply_settings(operator: harness.Operator, coordinators: list[str], shares: dict[str, float], **settings: str) -> None:
    """Replaces pollen.toml and signs it. coordinators and the keys of shares are names of set_names."""
    text = "".join(f'{key} = "{value}"\n' for key, value in ({"budget": "4MB/s"} | settings).items())
    text += f"coordinators = {json.dumps([f'{name}.test:7400' for name in coordinators])}\n"
    text += "".join(f'[[origins]]\naddress = "{name}.test:7401"\nshare = {share}\n' for name, share in shares.items())
    (operator.directory / "pollen.toml").write_text(text)
    operator.run_command("apply")


def copy_directory(operator: harness.Operator, name: str) -> Path:
    """Creates or updates a server's copy of the operator directory, as the runbook's rsync does."""
    target = harness.WORK_DIRECTORY / name
    shutil.copytree(operator.directory, target, dirs_exist_ok=True, ignore=shutil.ignore_patterns("private", "state", "catalog"))
    os.replace(shutil.copy(operator.directory / "catalog", target / "catalog.new"), target / "catalog")
    return target

"""What the operator has published, and the checks of one member's status, disk and HTTP responses against it."""

import hashlib
import json
import random
import subprocess
import time
import urllib.error
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

import observe
from exercise import get_output, get_state, hash_tree

from together import television
from together.machines import Machine, Record, use_namespace

NEVER = float("inf")
EDITION, JURY_PACK = "Smaller edition", "Jury"
SECRET, JURY_SECRET = "EMBARGOED", "JURYONLY"  # in the names, and throughout the contents
CORRECTED, TAKEN_DOWN, CANCELLED = "corrected", "taken-down", f"{SECRET}-cancelled"


class Publications:
    """The ground truth. Paths are relative to a member's output directory."""

    def __init__(self) -> None:
        self.contents: dict[str, list[bytes]] = defaultdict(list)  # every version
        self.digests: set[tuple[Path, bytes]] = set()
        self.versions: dict[int, dict[Path, bytes]] = {}  # of full packs, which share one sequence of numbers
        self.release_time = NEVER

    def add_file(self, path: str, data: bytes) -> None:
        self.contents[path].append(data)
        self.digests.add((Path(path), hashlib.sha256(data).digest()))


class Household:
    """One member, with its machine and the other devices that watch from it."""

    def __init__(self, binary: str, number: int, machine: Machine, publications: Publications, record: Record) -> None:
        self.binary, self.number, self.machine, self.publications, self.record = binary, number, machine, publications, record
        self.random = random.Random(number)
        self.is_juror = False
        self.player, self.phone = observe.Member(Path(machine.name), record), observe.Member(Path(machine.name), record)
        self.player.number = self.phone.number = number
        self.takedown_time = NEVER  # when it confirmed the takedown of TAKEN_DOWN
        self.film_urls: set[tuple[str, str, str]] = set()  # with their namespaces and paths
        self.url_versions: dict[str, set[int]] = {}  # the versions that agree with all responses of a URL
        self.read_times: list[float] = []  # of the requests that got bytes of a film
        self.link = ""
        self.revoked_links: list[str] = []

    def check(self, name: str, is_met: bool, details: object = "") -> None:
        self.record.record_check(name, is_met, f"member {self.number}: {details}")

    def read_status(self) -> dict[str, Any]:
        with use_namespace(self.machine.name):
            output = subprocess.run([self.binary, "status", str(get_state(self.number)), "--json"], capture_output=True, check=False).stdout
        return dict(json.loads(output or '{"state": "unknown", "version": 0}'))

    def list_secrets(self) -> list[str]:
        return [f"<{CANCELLED}>", *[SECRET] * (time.time() < self.publications.release_time), *[JURY_SECRET] * (not self.is_juror)]

    def search_disk(self, text: str) -> list[str]:
        command = ["grep", "-rlsF", "--exclude=filler", "--exclude-dir=bin", text, self.machine.name]
        output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return [*output.splitlines(), *map(str, Path(self.machine.name).rglob(f"*{text}*"))]

    def poll_disk(self) -> None:
        with self.machine.disk_lock:
            status, files, later_status = self.read_status(), hash_tree(get_output(self.number)), self.read_status()
            found = {secret: self.search_disk(secret) for secret in self.list_secrets()}
        self.record.record_event("status", member=self.number, **{key: status.get(key) for key in ("state", "version", "held_bytes", "cause", "partners")})
        for secret in self.list_secrets():
            self.check("secret is unreadable", not found.get(secret), f"{secret} is in {found.get(secret)}")
        for path, digest in files.items():
            self.check("named file is whole", (path, digest) in self.publications.digests, path)
        for version in list_complete_versions(status) & list_complete_versions(later_status):
            self.check("complete is true", self.publications.versions[version].items() <= files.items(), status)
        if self.takedown_time < NEVER:
            self.check("confirmed takedown leaves no file", not any(TAKEN_DOWN in path.name for path in files), list(files))
        elif status.get("taken_down_files", 0) >= 2 and status.get("applied_takedowns") and not status.get("takedown_pending"):
            self.takedown_time = time.time()
        for edition in status.get("editions", []):
            self.record.counts[f"edition {edition['state']}"] += 1

    def poll_player(self) -> None:
        with use_namespace(self.machine.name):
            self.player.poll_player()

    def poll_phone_player(self) -> None:
        with use_namespace(self.machine.router):
            self.phone.poll_playlist(self.link.removesuffix("library/"))

    def poll_film(self) -> None:
        """Reads a random range on the member's computer, from a new or an earlier URL."""
        path = self.random.choice(list(self.publications.contents))
        with use_namespace(self.machine.name):
            url = subprocess.run([self.binary, "files", "url", str(get_state(self.number)), path], capture_output=True, text=True, check=False).stdout.strip()
        if url:
            self.check_listed_name("hidden film has no URL", path)
            self.read_range(self.machine.name, path, url)
        elif self.film_urls:
            self.read_range(*self.random.choice(sorted(self.film_urls)))

    def poll_library(self) -> None:
        """Lists the films and reads one from a phone."""
        if not self.link:  # It was revoked while the member was stopped.
            self.change_link("status")
        link, request_time = self.link, time.time()
        with use_namespace(self.machine.router):
            for revoked_link in self.revoked_links[-3:]:
                self.check("revoked link is refused", fetch_status_code(revoked_link + "films") in (0, 403), revoked_link)
            films = json.loads(observe.fetch_url(link + "films"))["films"]
            for film in films:
                self.check_listed_name("hidden film is not listed", film["title"])
                self.check("taken-down film is not listed", TAKEN_DOWN not in film["title"] or request_time < self.takedown_time, film)
            details = json.loads(observe.fetch_url(f"{link}films/{self.random.choice(films)['id']}")) if films else {}
        if details.get("video_url"):
            self.read_range(self.machine.router, details["path"], link + details["video_url"])

    def poll_television(self) -> None:
        with use_namespace(self.machine.router):
            titles = television.list_titles(television.find_control_url())
        for title in titles:
            self.check_listed_name("hidden film is not listed", title)
            self.check("television lists no film of a group", JURY_SECRET not in title, title)

    def check_listed_name(self, check_name: str, name: str) -> None:
        self.check(check_name, not any(secret in name for secret in self.list_secrets()), name)

    def change_link(self, action: str, *flags: str) -> bool:
        result = self.machine.run_command(self.binary, "screens", action, str(get_state(self.number)), "--json", *flags)
        link = json.loads(result.stdout).get("browser", {}).get("link", "") if result.returncode == 0 else ""
        if action == "revoke" and result.returncode == 0 and self.link:
            self.revoked_links.append(self.link)
        self.link = link if result.returncode == 0 else self.link
        return bool(link)

    def read_range(self, namespace: str, path: str, url: str) -> None:
        self.film_urls.add((namespace, path, url))
        contents, request_time, status_code = self.publications.contents[path], time.time(), 0
        start, data = self.random.randrange(len(contents[0])), b""
        is_revoked = url.startswith(tuple(self.revoked_links))
        try:
            request = urllib.request.Request(url, headers={"Range": f"bytes={start}-{start + 1_500_000}"})
            with use_namespace(namespace), observe.HTTP_CLIENT.open(request, timeout=4) as response:
                status_code = response.status
                while chunk := response.read1(1 << 16):
                    data += chunk
        except urllib.error.HTTPError as error:
            status_code = error.code
        finally:
            self.record.record_event("read", member=self.number, device=namespace, path=path, url=url, start=start, status=status_code, length=len(data))
            self.record.counts[f"films: status {status_code}"] += 1
            if data:
                self.read_times.append(request_time)
                matching = {index for index, version in enumerate(contents) if version[start : start + len(data)] == data}
                self.url_versions[url] = self.url_versions.get(url, matching) & matching
                self.record.counts["edition bytes served" if EDITION in path else "bytes served"] += len(data)
                self.record.counts["bytes served to phones"] += len(data) * (namespace == self.machine.router)
                self.check("URL serves one version", bool(self.url_versions[url]), f"{path} at {start}")
                self.check("revoked link is refused", not is_revoked, url)
                self.check("taken-down film is not served", not (CANCELLED in path or TAKEN_DOWN in path and request_time > self.takedown_time), path)


def list_complete_versions(status: dict[str, Any]) -> set[int]:
    """If the member as a whole is complete, each of its packs must be."""
    return {pack["version"] for pack in status.get("packs", [status]) if "complete" in (pack["state"], status["state"])}


def fetch_status_code(url: str) -> int:
    """Returns 0 if there is no response."""
    try:
        observe.fetch_url(url)
    except OSError as error:
        return error.code if isinstance(error, urllib.error.HTTPError) else 0
    return 200

"""The first film of members that ask for one, and of late joiners, in a swarm with uploads of 40 Mbit/s.

Of 20 initial members, four ask for a film as soon as they can, while the origin has not sent it, and four after the origin's first copy.
Four more join then, and ask for nothing. Each ratio is a member's time divided by that of its missing bytes at the nominal upload rate.
"""

import filecmp
import json
import statistics
import time
from dataclasses import dataclass

from benchmarks.pack_files import write_sparse_file
from benchmarks.workspace import Figures, Member, Workspace

SIZE, FILE_COUNT = 10**9, 20
UPLOAD_RATE, BUDGET_RATE = 5 * 10**6, 40 * 10**6
INITIAL_COUNT, GROUP_SIZE = 20, 4
# The later requests and arrivals come at this multiple of the time of the origin's first copy.
LATE_TIME_FACTOR = 1.2


@dataclass
class Wait:
    """One member's wait for any file that matches pattern."""

    group: str
    member: Member
    pattern: str
    missing_bytes: int
    start: float
    ratio: float = 0

    def record_arrival(self, workspace: Workspace) -> bool:
        """Returns whether a file has arrived, and raises RuntimeError if it differs from its source."""
        path = None if self.ratio else next(self.member.output_directory.glob(self.pattern), None)
        if path:
            self.ratio = (time.monotonic() - self.start) / (self.missing_bytes / UPLOAD_RATE)
            if not filecmp.cmp(path, workspace.source_directory / path.name, shallow=False):
                raise RuntimeError(f"{path} differs from its source")
        return self.ratio > 0


def has_file_table(workspace: Workspace, member: Member) -> bool:
    try:
        return bool(workspace.run_pollen("files", "list", member.output_directory))
    except RuntimeError:
        return False


def request_film(workspace: Workspace, group: str, member: Member, excluded_paths: set[str]) -> Wait:
    """Asks for the last film of which member holds the least."""
    films = [film for film in json.loads(workspace.run_pollen("files", "list", member.output_directory, "--json")) if film["path"] not in excluded_paths]
    film = min(reversed(films), key=lambda film: film["held_bytes"])
    workspace.run_pollen("files", "first", member.output_directory, film["path"])
    return Wait(group, member, film["path"], workspace.size // workspace.file_count - film["held_bytes"], time.monotonic())


def measure(workspace: Workspace) -> Figures:
    film_size = workspace.size // workspace.file_count
    for index in range(workspace.file_count):
        write_sparse_file(workspace.source_directory / f"film{index:03}.mkv", film_size)
    workspace.publish_pack("--piece-size", "256KiB", budget=f"{BUDGET_RATE}B/s")
    members = [Member(workspace, f"member{index}") for index in range(INITIAL_COUNT + GROUP_SIZE)]
    workspace.start_server()
    for member in members[:INITIAL_COUNT]:
        member.start_peer("--upload-limit", f"{UPLOAD_RATE}B/s")
    late_time = time.monotonic() + LATE_TIME_FACTOR * workspace.size / BUDGET_RATE
    workspace.wait_until(lambda: all(has_file_table(workspace, member) for member in members[:GROUP_SIZE]))

    waits: list[Wait] = []

    def count_pending() -> int:
        return sum(not wait.record_arrival(workspace) for wait in waits)

    for member in members[:GROUP_SIZE]:
        waits.append(request_film(workspace, "early_request", member, {wait.pattern for wait in waits}))
    workspace.wait_until(lambda: count_pending() >= 0 and time.monotonic() > late_time)
    for member in members[GROUP_SIZE : 2 * GROUP_SIZE]:
        waits.append(request_film(workspace, "later_request", member, {wait.pattern for wait in waits}))
    for member in members[INITIAL_COUNT:]:
        waits.append(Wait("late_joiner", member, "film*", film_size, time.monotonic()))
        member.start_peer("--upload-limit", f"{UPLOAD_RATE}B/s")
    workspace.wait_until(lambda: count_pending() == 0)
    ratios = {wait.group: [other.ratio for other in waits if other.group == wait.group] for wait in waits}
    return {f"{group}_{summarize.__name__}": summarize(values) for group, values in ratios.items() for summarize in (statistics.median, max)}

"""The checks of a member's program across a build that crashes at its start and a good one."""

import filecmp
import shutil
from bisect import bisect
from itertools import pairwise
from pathlib import Path

import observe

from together.ceremony import SEGMENT_DURATION
from together.machines import run_shell
from together.members import Household

STEPS, FIRST_VERSION, CRASHING_VERSION, GOOD_VERSION = ["crashing", "good"], "1.0.0", "1.1.0", "1.2.0"
FILM_BUFFER_DURATION = 60  # seconds


class Installation:
    """A member's own copy of the program."""

    def __init__(self, household: Household) -> None:
        self.household, self.version = household, FIRST_VERSION
        self.path = Path(household.machine.name, "bin/pollen").absolute()
        self.path.parent.mkdir()
        shutil.copy(f"pollen-{FIRST_VERSION}", self.path)
        run_shell(f"sync -f {self.path}")
        household.machine.commands["member"][0] = str(self.path)

    def poll_program(self) -> None:
        with self.household.machine.disk_lock:
            matches = [version for version in (self.version, GOOD_VERSION) if self.path.exists() and filecmp.cmp(self.path, f"pollen-{version}")]
        self.household.check("program is a whole good build, and never an older one", bool(matches), f"after {self.version}")
        self.version = matches[0] if matches else self.version

    def check_restarts(self, events: list[observe.Event], stream_end_time: float) -> None:
        """A start without one by this script since the previous is an update's."""
        starts, played = ([event.nanoseconds / 1e9 for event in events if event.kind == kind] for kind in (observe.STARTED, observe.PLAYED))
        for previous, start in pairwise(starts):
            if bisect(self.household.machine.start_times, previous) == bisect(self.household.machine.start_times, start):
                is_interrupted = start < stream_end_time and any(max(previous, start - 2 * SEGMENT_DURATION) < time < start for time in played)
                is_interrupted = is_interrupted or any(max(previous, start - FILM_BUFFER_DURATION) < time < start for time in self.household.read_times)
                self.household.check("update interrupts nothing", not is_interrupted, f"at {start}")

#!/usr/bin/env python3
"""Checks an upgrade in the middle of a download, with losses of power during each machine's first starts.

Usage, as root: exercise_upgrade.py POLLEN WORK_DIRECTORY SEED OLDER_POLLEN

OLDER_POLLEN writes the state of the operator, two servers and twelve members, with those features that it has.
The record and the output are those of exercise_together.py.
"""

import csv
import json
import shutil
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

from exercise import get_output, get_state, hash_tree
from together import machines
from together.festival import BUDGET, COMMAND_TIMEOUT, COMPLETION_TIMEOUT, OPERATOR, REVOCATION_TIMEOUT, Festival, wait_until
from together.machines import Machine
from together.members import CORRECTED, JURY_PACK, JURY_SECRET, SECRET, Household

# These are indexes of households. ABSENT is off from before the correction, and LATE first runs after the upgrade.
HOUSEHOLD_COUNT, FAST, JURY, SKIPPING, REVOKED, ABSENT, LATE = 12, (0, 1, 2), (0, 3), 4, 9, 10, 11
FILMS = ["first", "second", "skipped", "withdrawn", CORRECTED]
CONFIGURATION = f"""budget = "{BUDGET}B/s"
coordinators = ["198.18.1.2:7400", "198.18.2.2:7400"]
origins = [{{address = "198.18.1.2:7401", share = 0.5}}, {{address = "198.18.2.2:7401", share = 0.5}}]
"""
REPLICA = "server2/festival"


class UpgradedFestival(Festival):
    """Runs older_binary until replace_programs."""

    def __init__(self, binary: str, seed: int, older_binary: str) -> None:
        super().__init__(older_binary, seed, server_count=2)
        self.newer_binary = binary
        usage = subprocess.check_output([older_binary, "--help"], text=True)
        self.has_choices, self.has_embargoes = "\n  files " in usage, "\n  release " in usage

    def copy_directory(self) -> None:
        """Earlier releases need this after each command."""
        with self.servers[0].disk_lock:
            shutil.copytree(OPERATOR, REPLICA, ignore=shutil.ignore_patterns("private", "state"), dirs_exist_ok=True, copy_function=replace_file)

    def invite_members(self) -> dict[str, tuple[int, str]]:
        rows = list(csv.reader(self.run_command("invite", "members.csv").splitlines()))[1:]
        return {row[0]: (int(row[-2]), row[-1]) for row in rows if row[-1]}

    def run_older_release(self) -> None:
        for title in FILMS:
            self.write_film(f"{title}.mkv", size=3_000_003)
        self.run_command("init")
        Path(OPERATOR, "pollen.toml").write_text('egress_limit = "10GB"\n' * self.has_choices + CONFIGURATION)
        Path("members.csv").write_text("email\n" + "".join(f"member{index}@example.org\n" for index in range(HOUSEHOLD_COUNT)))
        self.invitations = self.invite_members()
        for index, (number, invitation) in enumerate(self.invitations.values()):
            self.add_household(number, invitation, machines.NAT if index % 3 == 1 else machines.PUBLIC, f"--upload-limit={1500 if index in FAST else 250}kB/s")
        if self.has_embargoes:
            self.write_film(f"{SECRET}-premiere.mkv", size=3_000_003)
        self.publish_pack("source", "", *[f"--embargo={SECRET}*"] * self.has_embargoes)
        if self.has_embargoes:
            for index in JURY:
                self.households[index].is_juror = True
                self.run_command("group", "--name=jury", f"member{index}@example.org")
            self.write_film(f"{JURY_SECRET}.mkv", "jury", JURY_PACK, 1_500_000)
            self.publish_pack("jury", JURY_PACK, "--group=jury", "--deadline=1h")
        self.copy_directory()
        self.servers[0].start_process("serve", [self.binary, "serve", OPERATOR, "--verbose"])
        for role in ("origin", "coordinator"):
            self.servers[1].start_process(role, [self.binary, role, REPLICA, "--index=1", "--verbose"])
        for household in self.households[:LATE]:
            household.machine.start_process("member")
        self.wait_for_progress(ABSENT, 2_000_000)
        self.households[ABSENT].machine.kill_processes()
        if self.has_choices:
            skipping = self.households[SKIPPING]
            arguments = [self.binary, "files", "skip", str(get_state(skipping.number)), "skipped.mkv"]
            skipping.check("file is skipped", wait_until(lambda: skipping.machine.run_command(*arguments).returncode == 0, COMMAND_TIMEOUT))
        self.change_source()

    def change_source(self) -> None:
        self.write_film(f"{CORRECTED}.mkv", size=3_000_003)
        if self.has_embargoes:
            self.run_command("takedown", "withdrawn.mkv", "--yes")
        Path("source/withdrawn.mkv").unlink()
        self.publish_pack("source", "")
        self.households[REVOKED].machine.kill_processes()
        self.run_command("revoke", f"member{REVOKED}@example.org")
        self.copy_directory()
        self.wait_for_progress(SKIPPING + 1, self.random.randint(5_000_000, 9_000_000))

    def wait_for_progress(self, index: int, byte_count: int) -> None:
        household = self.households[index]
        household.check("older release trades", wait_until(lambda: household.read_status().get("held_bytes", 0) >= byte_count, COMPLETION_TIMEOUT))

    def read_egress(self) -> int:
        """Returns 0 until the dashboard answers."""
        try:
            return int(json.loads(self.fetch_dashboard("/api/summary"))["egress_bytes"])
        except OSError:
            return 0

    def replace_programs(self) -> None:
        """Half of the older processes are stopped in order, and the others killed."""
        for thread in self.threads:
            thread.join()
        wait_until(lambda: self.read_egress() > 0, COMMAND_TIMEOUT)
        self.older_egress, self.older_status = self.read_egress(), json.loads(self.run_command("status", "--json"))
        self.binary = self.newer_binary
        for machine in [*(household.machine for household in self.households), *self.servers]:
            for process in machine.processes.values():
                (process.terminate if self.random.random() < 0.5 else process.kill)()
            while machine.processes:
                machine.processes.popitem()[1].wait()
            machine.commands = {role: [self.binary, *arguments[1:]] for role, arguments in machine.commands.items()}
        for household in self.households:
            household.binary = self.binary
        machines.run_shell("sync -f server1; sync -f server2")  # This script has written pollen.toml and the replica.

    def start_machine(self, machine: Machine) -> None:
        for role in machine.commands:
            machine.start_process(role)
        for maximum_delay in (0.05, 0.15, 0.5):
            time.sleep(self.random.uniform(0.02, maximum_delay))
            machine.inject_fault(Machine.cut_power, 0).join()

    def run_newer_release(self) -> None:
        for household in self.households[:REVOKED]:
            files = hash_tree(get_output(household.number))
            self.start_machine(household.machine)
            current = {entry for version in self.versions.values() for entry in self.publications.versions[version].items()}
            household.check("finished files stay", files.items() & current <= hash_tree(get_output(household.number)).items())
        self.start_counting()
        for server in self.servers:
            self.start_machine(server)
        self.run_command("apply")
        status = json.loads(self.run_command("status", "--json"))
        for key in ("version", "members", "revoked_members", "deadline"):
            self.record.record_check("operator's status stays", status[key] == self.older_status[key], f"{status}, not {self.older_status}")
        del self.invitations[f"member{REVOKED}@example.org"]
        self.record.record_check("invitations stay", self.invite_members() == self.invitations, "")
        if self.has_choices:
            is_kept = wait_until(lambda: self.read_egress() >= self.older_egress, 10)
            self.record.record_check("egress count continues", is_kept, f"{self.read_egress()}, after {self.older_egress}")
        for household in self.households[REVOKED:]:
            household.machine.start_process("member")
        revoked = self.households[REVOKED].machine.processes.pop("member")
        self.households[REVOKED].check("revoked member exits", wait_until(lambda: revoked.poll() == 1, REVOCATION_TIMEOUT))
        self.write_film("added.mkv", size=1_000_003)
        self.publish_pack("source", "")
        time.sleep(10)
        if self.has_embargoes:
            self.publications.release_time = time.time()
            self.run_command("release", "1", "--yes")

    def has_files(self, household: Household) -> bool:
        status, is_skipping = household.read_status(), self.has_choices and household is self.households[SKIPPING]
        packs = [self.publications.versions[version] for name, version in self.versions.items() if name != JURY_PACK or household.is_juror]
        expected = {entry for pack in packs for entry in pack.items() if not (is_skipping and entry[0].stem == "skipped")}
        with household.machine.disk_lock:
            files = hash_tree(get_output(household.number))
        is_skipped = is_skipping and Path("skipped.mkv") not in files
        return status["state"] == ("partial" if is_skipped else "complete") and expected <= files.items()

    def run_checks(self) -> None:
        self.run_older_release()
        self.replace_programs()
        self.run_newer_release()
        end = time.time() + COMPLETION_TIMEOUT
        for household in self.households[:REVOKED] + self.households[REVOKED + 1 :]:
            household.check("member completes", wait_until(partial(self.has_files, household), end - time.time()), household.read_status())


def replace_file(source: str, target: str) -> None:
    Path(shutil.copy2(source, f"{target}.staged")).replace(target)


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    newer_path, older_path = (str(Path(argument).resolve()) for argument in (sys.argv[1], sys.argv[4]))
    machines.enter_namespaces(sys.argv[2])
    sys.exit(UpgradedFestival(newer_path, int(sys.argv[3]), older_path).run_festival(["member completes"]))

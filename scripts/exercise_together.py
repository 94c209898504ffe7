#!/usr/bin/env python3
"""Checks the promises with all features in one swarm, while machines crash, pause, lose their network or power, and fill their disks.

Usage, as root: exercise_together.py WORK_DIRECTORY SEED

It builds three versions of this source tree, of which one crashes at its start.
WORK_DIRECTORY/record.jsonl has each command, request, answer and fault. The output is that of exercise.py.
"""

import csv
import json
import sys
import threading
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path

import observe
from exercise import get_output, get_state, hash_tree, read_trace
from exercise_update import build_releases
from together import machines, shop, updates
from together.ceremony import SEGMENT_DURATION, Encoder
from together.festival import BUDGET, COMMAND_TIMEOUT, COMPLETION_TIMEOUT, OPERATOR, REVOCATION_TIMEOUT, Festival, wait_until
from together.machines import Machine
from together.members import CANCELLED, CORRECTED, EDITION, JURY_PACK, JURY_SECRET, SECRET, TAKEN_DOWN, Household

INVITATION_COUNT = 60_000  # enough for entry swaps
# These are indexes of households. The first half is invited by command, and the second buys tickets and arrives later.
HOUSEHOLD_COUNT, SLOW, REFUNDED, REVOKED, JURY, DECLINERS = 24, (4, 5, 20, 21), 18, 11, (0, 1, 13), (3, 7)
EDITION_TAKERS, READERS, VIEWERS, SCREENS = (3, 5, 10, 21), (0, 3, 5, 8, 14, 21), (0, 1, 2, 3, 6, 7, 9, 10), (1, 3, 10, 13)
NETWORKS = [machines.PUBLIC, machines.NAT, machines.PUBLIC, machines.NAT, machines.NAT, machines.SYMMETRIC_NAT]
NETWORKS += [machines.PUBLIC, machines.NAT, machines.NO_UDP, machines.PUBLIC, machines.NAT, machines.SYMMETRIC_NAT]
UPDATE_TIMEOUT = 600  # seconds
OWED_PIECE_TIMEOUT = 330  # A member keeps a piece that it owes to a partner until it has run for 5 minutes.
FILMS = ["first", "second", "third", CORRECTED, TAKEN_DOWN, f"{SECRET}-premiere", CANCELLED]
PIECE_ASSEMBLED, NO_PIECE = 29, 2**64 - 1  # in traces; a donor takes NO_PIECE for an extra piece
CONFIGURATION = f"""budget = "{BUDGET}B/s"
uneven_swaps_percent = 20
invitation_page = "https://example.org/pollen/"
ceremony_title = "Opening"
ceremony_start = "2020-05-01 19:00+00:00" # Within 15 minutes of it, nobody would install an update.
coordinators = ["198.18.1.2:7400", "198.18.2.2:7400", "198.18.3.2:7400", "198.18.4.2:7400"]
origins = [{{address = "198.18.1.2:7401", share = 0.5}}, {{address = "198.18.2.2:7401", share = 0.5}}]
"""
REQUIRED_CHECKS = ["secret is unreadable", "URL serves one version", "revoked member exits", "revoked link is refused"]
REQUIRED_CHECKS += ["fragments swapped", "edition bytes served", "bytes served to phones", "television lists no film of a group"]
REQUIRED_CHECKS += ["update interrupts nothing", "failed starts of a build", "member installs the good build"]
REQUIRED_CHECKS += ["shop: repetition gets the same answer", "recording has consecutive segments", "outcome at the deadline is true"]


class CombinedFestival(Festival):
    """Adds a ticket shop, a ceremony, an edition, players and other screens."""

    def __init__(self, binary: str, seed: int) -> None:
        super().__init__(binary, seed, server_count=4)
        self.seed, self.encoder = seed, Encoder(seed, self.record)
        self.shop_poller, self.encoder_poller, self.player_poller = observe.Poller(), observe.Poller(), observe.Poller()
        self.installations: list[updates.Installation] = []
        self.venue = Machine("venue", 5, machines.NAT, self.record)
        self.revoked: list[Household] = []

    def write_both_editions(self, title: str) -> None:
        self.write_film(f"{title}.mkv")
        self.write_film(f"{title}.mp4", "small", EDITION, 700_001)

    def publish_edition(self) -> None:
        self.run_command("publish", "small", "--edition", "--yes", "--outside-embargo=*")

    def publish_update(self, version: str) -> None:
        self.run_command("update publish", f"release-{version}", "--share=100")
        for thread in self.threads:
            thread.join()
        with self.servers[0].disk_lock, self.servers[1].fault_lock:
            machines.run_shell(f"cp -r {OPERATOR}/releases server2/festival; sync -f server2")

    def start_household(self, number: int, invitation: str) -> None:
        index = len(self.households)
        flags = f"--upload-limit={120 if index in SLOW else 300 + index % 4 * 100}kB/s --watch={index in VIEWERS} --no-donation={index in DECLINERS}"
        household = self.add_household(number, invitation, NETWORKS[index % len(NETWORKS)], flags)
        self.installations.append(updates.Installation(household))
        self.poller.start_polling(self.installations[-1].poll_program, 2)
        household.machine.start_process("member")
        polls = [(household.poll_film, 0.5, index in READERS), (household.poll_player, 0.5, index in VIEWERS)]
        polls += [(household.poll_library, 1, index in SCREENS), (household.poll_television, 3, index in SCREENS)]
        polls += [(household.poll_phone_player, 0.5, index in SCREENS and index in VIEWERS)]
        for poll, interval, is_enabled in polls:
            if is_enabled:
                self.player_poller.start_polling(poll, interval)

    def configure_households(self, indexes: range) -> None:
        for index in indexes:
            household = self.households[index]
            if index in SCREENS:
                household.check("screens are turned on", wait_until(partial(household.change_link, "on"), COMMAND_TIMEOUT))
                household.change_link("on", "--dlna")
            if index in EDITION_TAKERS:
                household.machine.run_command(self.binary, "files", "edition", str(get_state(household.number)), "always")

    def start_servers(self) -> None:
        self.servers[0].start_process("serve", [self.binary, "serve", OPERATOR, "--verbose"])
        self.servers[0].start_process("shop", [self.binary, "shop", "serve", OPERATOR, "--verbose"])
        for index, server in enumerate(self.servers):
            for role in ["coordinator"] * (index > 0) + ["origin"] * (index == 1):
                server.start_process(role, [self.binary, role, f"{server.name}/festival", f"--index={index}", "--verbose"])
        self.start_counting()
        self.poller.start_polling(self.poll_dashboard, 3)

    def start_festival(self) -> None:
        for title in FILMS:
            self.write_both_editions(title)
        self.run_command("init")
        Path(OPERATOR, "pollen.toml").write_text(CONFIGURATION)
        self.run_command("invite", f"--count={INVITATION_COUNT}")
        self.publish_pack("source", "", "--deadline=200s", "--piece-size=256KiB", f"--embargo={SECRET}*")
        token = self.run_command("shop issue-key").strip()
        self.clients = [shop.ShopClient(name, token, self.seed + index, self.record) for index, name in enumerate(("household", "web", "counter"))]
        for machine in [*self.servers[1:], self.venue]:
            self.run_command("key issue", machine.address, f"{machine.name}/festival/keys", *["--role=feed"] * (machine is self.venue))
        invitations = [self.run_command("lookup", str(number)).split()[-1] for number in range(1, HOUSEHOLD_COUNT // 2 + 1)]
        machines.run_shell(f"sync {OPERATOR}/pollen.toml")
        self.start_servers()
        for number, invitation in enumerate(invitations, 1):
            self.start_household(number, invitation)
        for client in self.clients[1:]:
            self.shop_poller.start_polling(client.send_random_request, 0.2)
        self.configure_households(range(HOUSEHOLD_COUNT // 2))

    def start_broadcast(self) -> None:
        self.venue.start_process("feed", [self.binary, *"broadcast venue/festival hls --bitrate=400kbit/s --record=recording --trace=traces/feed".split()])
        time.sleep(5)
        self.encoder_poller.start_polling(self.encoder.write_segment, SEGMENT_DURATION)

    def end_broadcast(self) -> None:
        self.encoder_poller.stop_polling()
        with self.venue.fault_lock:
            self.encoder.write_segment(is_last=True)
            self.stream_end_time = time.time()
            process = self.venue.processes.pop("feed")
            self.record.record_check("broadcaster exits at the end", wait_until(lambda: process.poll() is not None, COMMAND_TIMEOUT), "")
        self.encoder.check_recording(Path("recording"))
        for path in Path("recording").iterdir():
            self.publications.add_file(f"Ceremony/{path.name}", path.read_bytes())

    def inject_faults(self, fault_count: int) -> None:
        for _ in range(fault_count):
            time.sleep(1)
            members = [household.machine for household in self.households if household not in self.revoked]
            machine = self.random.choice(self.servers if self.random.random() < 0.2 else members)
            fault, duration = self.random.choice(machines.FAULTS), self.random.uniform(1, 10)
            if not machine.fault_lock.locked():
                self.threads.append(machine.inject_fault(fault, duration))

    def revoke_member(self, household: Household, revoke: Callable[[], object]) -> None:
        self.revoked.append(household)
        with household.machine.fault_lock:
            process = household.machine.processes.pop("member")
        revoke()
        start = time.time()

        def wait_for_exit() -> None:
            household.check("revoked member exits", wait_until(lambda: process.poll() == 1, REVOCATION_TIMEOUT))
            self.record.record_maximum("seconds until a revoked member exits", time.time() - start)

        self.threads.append(threading.Thread(target=wait_for_exit))
        self.threads[-1].start()

    def revoke_links(self) -> None:
        for index in SCREENS:
            household = self.households[index]
            household.change_link("revoke")
            self.threads.append(household.machine.inject_fault(self.random.choice([Machine.cut_power, Machine.crash_processes]), 1))

    def open_jury_pack(self) -> None:
        for index in JURY:
            self.households[index].is_juror = True
        for index in JURY[:-1]:
            self.run_command("group", "--name=jury", f"#{self.households[index].number}")
        self.clients[0].send_write("group-changes", member=self.households[JURY[-1]].number, add=["jury"])
        self.write_film(f"{JURY_SECRET}.mkv", "jury", JURY_PACK, 1_500_000)
        self.publish_pack("jury", JURY_PACK, "--group=jury", "--deadline=10m")

    def run_actions(self) -> None:
        self.publish_edition()
        self.start_broadcast()
        self.inject_faults(50)  # The first copy ends, so later members barter for their first pieces.
        while len(self.households) < HOUSEHOLD_COUNT:
            _, sale = self.clients[0].sell_ticket()
            self.start_household(sale["member"], sale["invitation"])
        self.configure_households(range(HOUSEHOLD_COUNT // 2, HOUSEHOLD_COUNT))
        self.threads.append(self.venue.inject_fault(Machine.crash_processes, 8))
        self.publish_update(updates.CRASHING_VERSION)
        self.inject_faults(25)
        self.open_jury_pack()
        self.revoke_links()
        self.inject_faults(10)
        self.revoke_member(self.households[REFUNDED], partial(self.clients[0].revoke_address, f"household-{REFUNDED - HOUSEHOLD_COUNT // 2}@example.org"))
        self.run_command("takedown", f"{CANCELLED}.mkv", "--yes")
        self.threads.append(self.venue.inject_fault(self.random.choice([Machine.cut_network, Machine.pause_processes]), 10))
        self.inject_faults(10)
        self.write_both_editions(CORRECTED)
        self.publish_pack("source", "")  # The edition is suspended.
        self.inject_faults(10)
        self.run_command("takedown", f"{TAKEN_DOWN}.mkv", "--yes")
        self.inject_faults(10)
        for title in (CANCELLED, TAKEN_DOWN):
            Path(f"small/{title}.mp4").unlink()
        self.publish_edition()
        self.revoke_member(self.households[REVOKED], partial(self.run_command, "revoke", f"#{self.households[REVOKED].number}"))
        self.inject_faults(10)
        self.publications.release_time = time.time()
        self.run_command("release", "1", "--yes")
        self.revoke_links()
        self.inject_faults(15)
        for title in (CANCELLED, TAKEN_DOWN):
            Path(f"source/{title}.mkv").unlink()
        self.publish_pack("source", "")
        self.end_broadcast()
        self.publish_update(updates.GOOD_VERSION)
        self.inject_faults(20)
        self.publish_pack("recording", "Ceremony", "--deadline=40s")
        self.inject_faults(50)
        self.player_poller.stop_polling()
        for index in {*READERS, *SCREENS}:  # A process that has played a film defers an update for ten minutes.
            self.threads.append(self.households[index].machine.inject_fault(Machine.crash_processes, 1))
        self.inject_faults(60)
        for thread in self.threads:
            thread.join()
        self.shop_poller.stop_polling()

    def poll_dashboard(self) -> None:
        pack = json.loads(self.fetch_dashboard("/api/members?status=complete&pack="))
        for household in self.households:
            if any(row["member"] == household.number for row in pack["rows"] or []):
                with household.machine.disk_lock:
                    names = {path.name for path in get_output(household.number).glob("*.mkv")}
                household.check("dashboard's complete is true", {"first.mkv", "second.mkv", "third.mkv"} <= names, names)

    def is_complete(self, household: Household) -> bool:
        status, files = household.read_status(), hash_tree(get_output(household.number))
        versions = {version for name, version in self.versions.items() if name != JURY_PACK or household.is_juror}
        has_files = all(self.publications.versions[version].items() <= files.items() for version in versions)
        return status["state"] == "complete" and versions == {pack["version"] for pack in status.get("packs", [])} and has_files

    def check_outputs(self) -> None:
        start, households = time.time(), [household for household in self.households if household not in self.revoked]
        for household in households:
            is_complete = wait_until(partial(self.is_complete, household), start + COMPLETION_TIMEOUT - time.time())
            household.check("member completes", is_complete, household.read_status())
        self.record.record_maximum("seconds from the last fault to completion", time.time() - start)
        for installation in self.installations:
            if installation.household in households:
                is_updated = wait_until(lambda: installation.version == updates.GOOD_VERSION, start + UPDATE_TIMEOUT - time.time())  # noqa: B023
                installation.household.check("member installs the good build", is_updated, installation.household.read_status().get("update"))
        builds = json.loads(self.fetch_dashboard("/api/summary"))["versions"]
        self.record.counts["failed starts of a build"] = sum(build["failure_count"] for build in builds)
        self.record.record_maximum("seconds from the last fault to the last update", time.time() - start)
        for household in households:
            search = partial(household.search_disk, f"<{TAKEN_DOWN}>")
            start = max(event.nanoseconds / 1e9 for event in read_trace(household.number) if event.kind == observe.STARTED)
            is_deleted = wait_until(lambda: not search(), start + OWED_PIECE_TIMEOUT - time.time())  # noqa: B023
            household.check("taken-down contents are deleted", is_deleted, search())
        shop.check_accounts(self.clients, self.record)
        logs = "".join(path.read_text(errors="replace") for path in Path("logs").iterdir())
        for household in self.households:
            page, _, token = Path(f"invitation{household.number}").read_text().partition("#")
            household.check("invitation is a link whose token is in no log", page.startswith("https://") and token[-40:] not in logs)

    def check_verdict(self) -> None:
        """Compares each outcome of the recording's deadline, which has a resolution of one second, with the member's trace."""
        deadline = datetime.fromisoformat(json.loads(self.fetch_dashboard("/api/summary?pack=Ceremony"))["deadline"]).timestamp()
        rows = csv.reader(self.fetch_dashboard("/members.csv?pack=Ceremony").splitlines())
        outcomes = {row[0]: row[-1] for row in rows}
        for household in self.households:
            events, outcome = read_trace(household.number), outcomes.get(str(household.number), "")
            contents = {event.content for event in events if event.kind == observe.OPENED and event.sequence == self.versions["Ceremony"]}
            delay = min((event.nanoseconds / 1e9 - deadline for event in events if event.kind == observe.COMPLETE and event.content in contents), default=1e9)
            self.record.counts[f"outcomes: {outcome or 'none'}"] += 1
            household.check("outcome at the deadline is true", not (outcome == "on_time" and delay > 1 or outcome == "late" and delay < -1), (outcome, delay))

    def check_traces(self) -> None:
        super().check_traces()
        deadlines, hashes = observe.read_deadlines(Path("traces/feed")), dict[int, bytes]()
        unsent = observe.find_unsent_segments(Path("logs/venue-feed.log").read_text(), deadlines)
        for index, household in enumerate(self.households):
            events = read_trace(household.number)
            for player in (household.player, household.phone):
                player.check_playback([event for event in events if event.kind != observe.MISSED or event.sequence not in unsent], deadlines, hashes)
            self.installations[index].check_restarts(events, self.stream_end_time)
            donation_count = len({(event.partner, event.sequence) for event in events if event.kind == observe.AGREED and event.other_piece == NO_PIECE})
            household.check("member that declines donates nothing", index not in DECLINERS or not donation_count, donation_count)
            self.record.counts["pieces donated"] += donation_count
            self.record.counts["segments played"] += sum(event.kind == observe.PLAYED for event in events)
            self.record.counts["segments missed"] += sum(event.kind == observe.MISSED for event in events)
            self.record.counts["pieces assembled"] += sum(event.kind == PIECE_ASSEMBLED for event in events)
            self.record.counts["fragments swapped"] += sum(event.kind == observe.RECEIVED and event.piece >> 56 == 0xFE for event in events)
        self.encoder.check_played_segments(hashes)

    def run_checks(self) -> None:
        try:
            self.start_festival()
            self.run_actions()
            self.check_outputs()
            self.check_verdict()
        finally:
            for poller in (self.shop_poller, self.encoder_poller, self.player_poller):
                poller.stop_polling()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    machines.enter_namespaces(sys.argv[1])
    build_releases(updates.STEPS)
    binary_path = str(Path(f"pollen-{updates.FIRST_VERSION}").absolute())
    sys.exit(CombinedFestival(binary_path, int(sys.argv[2])).run_festival([*observe.LIVE_CHECKS, *REQUIRED_CHECKS]))

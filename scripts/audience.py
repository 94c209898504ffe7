#!/usr/bin/env python3
"""Runs real servers with a whole audience of emulated members, takes them through the operator's steps, and prints one JSON object for each step.

It needs Linux, root, iproute2 and nftables. docs/testing/audience.md describes the steps and the figures.
The exit code is 1 if a step has exceeded the budget or missed a member.
"""

import argparse
import json
import os
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

sys.dont_write_bytecode = True

from benchmark import parse_size  # noqa: E402
from benchmarks.pack_files import write_sparse_file  # noqa: E402
from together.audience import Audience, Figures  # noqa: E402
from together.machines import enter_namespaces  # noqa: E402

PATCH_FILE_SIZE, SMALL_PATCH_FILE_SIZE = 88_000, 1000
HASH_RATE = 500e6  # in bytes per second; publish is at least that fast
SCHEDULE_DELAY_SECONDS = 20
RESERVATION_SECONDS = 45
PROGRAMME_SECONDS = 40


def draw_schedule_time(delay_seconds: float = SCHEDULE_DELAY_SECONDS) -> tuple[int, str]:
    """Returns a whole second after delay_seconds, as Unix time and as the argument of a command."""
    due_time = int(time.time() + delay_seconds)
    return due_time, datetime.fromtimestamp(due_time, UTC).isoformat()


def run_join(audience: Audience) -> Figures:
    """Connects every member, and saturates the origins with first copies."""
    start_time = time.time()
    audience.start_members()
    figures = audience.wait_for_event("registered", start_time)
    audience.start_downloads()
    return figures | audience.wait_for_dashboard(start_time, lambda summary: summary["online_count"] == audience.member_count)


def run_idle(audience: Audience) -> Figures:
    """Waits for 30 s."""
    time.sleep(30)
    return {}


def take_down_file(audience: Audience, due_time: float | None = None, *flags: str) -> Figures:
    number = len(audience.fetch_summary()["takedowns"] or []) + 1
    start_time = time.time()
    audience.run_command("takedown", f"licensed-{number}", "--yes", *flags)
    figures = audience.wait_for_event("catalog", start_time)

    def is_confirmed(summary: Figures) -> bool:
        return any(entry["number"] == number and entry["confirmed_count"] == audience.member_count for entry in summary["takedowns"] or [])

    return figures | audience.wait_for_dashboard(due_time or start_time, is_confirmed)


def run_takedown(audience: Audience) -> Figures:
    """Takes a file down, until the dashboard has every confirmation."""
    return take_down_file(audience)


def run_scheduled_takedown(audience: Audience) -> Figures:
    """The same at a set time, so that all members confirm in one instant."""
    due_time, text = draw_schedule_time()
    return take_down_file(audience, due_time, "--at", text)


def release_key(audience: Audience, due_time: float | None, *flags: str) -> Figures:
    number = min(entry["number"] for entry in audience.fetch_summary()["embargoes"] if entry["key_count"] == 0)
    start_time = due_time or time.time()
    audience.run_command("release", number, *flags)
    figures = audience.wait_for_event("keys", start_time)
    return figures | audience.wait_for_dashboard(start_time, lambda summary: summary["embargoes"][number - 1]["key_count"] == audience.member_count)


def run_release(audience: Audience) -> Figures:
    """Releases an embargo's key by command."""
    return release_key(audience, None, "--yes")


def run_scheduled_release(audience: Audience) -> Figures:
    """Releases a key at a set time, around which members ask for it."""
    due_time, text = draw_schedule_time()
    return release_key(audience, due_time, "--at", text)


def run_deadline(audience: Audience) -> Figures:
    """Gives all packs one deadline, at which every incomplete member reports, and waits for an exact verdict on each dashboard."""
    due_time, text = draw_schedule_time(SCHEDULE_DELAY_SECONDS + audience.options.size / HASH_RATE + 2 * len(audience.pack_names))
    for name in audience.pack_names:
        audience.publish_pack(name, "--deadline", text)
    time.sleep(max(due_time - time.time(), 0))
    complete_count = sum(member % 100 < audience.options.complete_percent for member in range(1, audience.member_count + 1))

    def is_exact(summary: Figures) -> bool:
        return summary["now"] > due_time and (summary["on_time_count"], summary["unknown_count"]) == (complete_count, 0)

    figures: Figures = {}
    for name in audience.pack_names:
        for server in range(audience.options.dashboards):
            if not figures.get("is_missed"):
                figures = audience.wait_for_dashboard(due_time, is_exact, server, name)
    return figures | {key: audience.fetch_summary()[key] for key in ("verdict", "verdict_member_count", "on_time_count", "unknown_count")}


def add_file(audience: Audience, size: int) -> Figures:
    (audience.find_source("") / f"poster-{time.time():.0f}").write_bytes(os.urandom(size))
    was_downloading = audience.stop_downloads()
    start_time = time.time()
    audience.publish_pack("")
    audience.wait_for_event("catalog", start_time, expected_count=1)
    start_time += audience.list_delays("catalog", start_time)[0] - 0.001  # The command first hashes the whole pack.
    if was_downloading:
        audience.start_downloads()
    patch_seconds = audience.member_count * size / audience.options.budget
    return audience.wait_for_event("catalog", start_time) | audience.wait_for_event("patch", start_time, extra_seconds=2 * patch_seconds)


def run_correction(audience: Audience) -> Figures:
    """Adds a file of 88 kB, which each member gets as a patch, while the origins also send pieces."""
    return add_file(audience, PATCH_FILE_SIZE)


def run_small_correction(audience: Audience) -> Figures:
    """The same with 1 kB, so that the handshakes take the time."""
    return add_file(audience, SMALL_PATCH_FILE_SIZE)


def run_stop_downloads(audience: Audience) -> Figures:
    """Leaves the origins idle in the later steps, as after the first copy."""
    return audience.stop_downloads()


def restart_servers(audience: Audience, names: list[str], is_kill: bool) -> Figures:
    start_time = time.time()
    audience.stop_servers(names, is_kill)
    figures: Figures = {"stop_seconds": time.time() - start_time}
    audience.start_servers(names)
    time.sleep(1)
    figures |= audience.wait_for_event("registered", start_time, expected_count=audience.count_event("lost", start_time))
    return figures | audience.wait_for_dashboard(start_time, lambda summary: summary["online_count"] == audience.member_count)


def run_restart(audience: Audience) -> Figures:
    """Stops all servers with SIGTERM, and starts them at once."""
    return restart_servers(audience, list(audience.servers), is_kill=False)


def run_kill(audience: Audience) -> Figures:
    """The same with SIGKILL."""
    return restart_servers(audience, list(audience.servers), is_kill=True)


def run_restart_first(audience: Audience) -> Figures:
    """Restarts only the first server, which has the dashboard."""
    return restart_servers(audience, ["server-0"], is_kill=False)


def run_kill_first(audience: Audience) -> Figures:
    """Kills and starts only the first server."""
    return restart_servers(audience, ["server-0"], is_kill=True)


def run_kill_second(audience: Audience) -> Figures:
    """Kills and starts only the second server."""
    return restart_servers(audience, ["server-1"], is_kill=True)


def run_ceremony(audience: Audience) -> Figures:
    """Lets half of the members connect to the origins, and then starts a broadcast with a pre-roll."""
    viewer_count = sum(member // 100 % 100 < 50 for member in range(1, audience.member_count + 1))
    start_time = time.time()
    audience.apply_settings(f'ceremony_start = "{draw_schedule_time(RESERVATION_SECONDS)[1]}"')
    figures = audience.wait_for_event("viewer-connected", start_time, viewer_count)
    start_time = time.time()
    audience.start_broadcast("--test-pattern", f"{PROGRAMME_SECONDS}s", "--pre-roll", "60s")
    figures |= audience.wait_for_event("stream", start_time)
    for name in ("viewer-admitted", "live-piece", "live-partners"):
        figures |= audience.wait_for_event(name, start_time, viewer_count)
    return figures | audience.wait_for_dashboard(start_time, lambda summary: summary["live"]["viewer_count"] == viewer_count)


STEPS: dict[str, Callable[[Audience], Figures]] = {name[4:].replace("_", "-"): step for name, step in list(globals().items()) if name.startswith("run_")}


def parse_options() -> argparse.Namespace:
    summaries = "\n".join(f"  {name:20} {step.__doc__}" for name, step in STEPS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"steps:\n{summaries}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=[*STEPS, "-"], metavar="STEP", help='they follow "join"; "-" reads them from the standard input')
    parser.add_argument("--programs", type=Path, required=True, help="the directory with pollen and pollen-lab")
    parser.add_argument("--members", type=int, default=120_000)
    parser.add_argument("--unused", type=int, default=0, help="further invitations, which nobody uses")
    parser.add_argument("--complete-percent", type=int, default=90, help="of the members; the others download")
    parser.add_argument("--budget", type=parse_size, default="20MB", help="for each second")
    parser.add_argument("--size", type=parse_size, default="48GB", help="of the first pack, which is sparse")
    parser.add_argument("--packs", type=int, default=1)
    parser.add_argument("--servers", type=int, default=8, help="coordinators; all servers but the first have only their keys")
    parser.add_argument("--origins", type=int, default=4, help='in processes of their own; with 0, each of --servers runs "pollen serve"')
    parser.add_argument("--dashboards", type=int, default=1)
    parser.add_argument("--server-cores", type=lambda text: set(map(int, text.split(","))), help="such as 0,1,2,3; everything else runs on the others")
    parser.add_argument("--dials", type=int, default=16, help="the most concurrent handshakes of each generator, or 0 for no limit")
    parser.add_argument("--timeout", type=int, default=420, help="the seconds after which a step counts as missed")
    parser.add_argument("--join-seconds", type=int, default=60)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the servers' files and the logs")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    options.programs = options.programs.resolve()
    enter_namespaces(str(options.directory))
    audience = Audience(options)
    for name in audience.pack_names:
        write_sparse_file(audience.find_source(name) / "film", 10**6 if name else options.size)
    for name in [f"{kind}-{number}" for kind in ("licensed", "premiere") for number in range(1, 9)]:
        write_sparse_file(audience.find_source("") / name, 10**6)
    audience.start_festival([f"--embargo=premiere-{number}" for number in range(1, 9)])
    has_failed = False
    for name in ["join", *options.steps]:
        for step in map(str.strip, sys.stdin) if name == "-" else [name]:
            figures = audience.measure_step(STEPS[step])
            has_failed = has_failed or figures["fullest_window"] > 1 or figures.get("is_missed", False)
            print(json.dumps({"step": step} | {key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}), flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())

"""The run that the scripts of the pair bound share."""

import os
import signal
import struct
import time
from collections.abc import Callable
from itertools import accumulate
from pathlib import Path
from typing import NoReturn

import harness

PAIR_BOUND = 2
TRACE_HEADER_SIZE, EVENT = 64, struct.Struct("<qQQQQIII11xB")
BLOCK_SENT, PIECE_RECEIVED = 9, 11
TRACE_DIRECTORY = harness.WORK_DIRECTORY / "trace"
CACHE_DIRECTORY = harness.WORK_DIRECTORY / "cache"


def list_transfers() -> list[int]:
    """Returns 1 for each piece that the first member started to send and -1 for each that it received, in order. A resent one counts once."""
    events: list[tuple[int, ...]] = []
    for path in TRACE_DIRECTORY.glob("*.trace"):
        data = path.read_bytes()
        events += EVENT.iter_unpack(data[TRACE_HEADER_SIZE : len(data) // EVENT.size * EVENT.size])
    transfers = dict.fromkeys((kind, sequence, piece) for _, _, sequence, piece, *_, kind in sorted(events) if kind in (BLOCK_SENT, PIECE_RECEIVED))
    return [1 if kind == BLOCK_SENT else -1 for kind, _, _ in transfers]


def wait_for_swaps(timeout: float) -> bool:
    initial_count = list_transfers().count(-1)
    return harness.wait_until(lambda: list_transfers().count(-1) > initial_count + 4, timeout)


def check_pair_bound(save_ledger: Callable[[Path, Path], object], restore_ledger: Callable[[Path, Path], object]) -> NoReturn:
    """Two members save their ledgers and trade, and the slower uplink leaves the first two pieces ahead. The server stops. They restore
    the ledgers, reboot, and trade again. Both functions take the source and the target. The control restores only the first ledger."""
    harness.enter_namespaces()
    os.environ["XDG_CACHE_HOME"] = str(CACHE_DIRECTORY)
    operator = harness.Operator("100kB/s")
    members = [harness.Member(operator, 1, "--upload-limit", "4Mbit/s", "--trace", TRACE_DIRECTORY), harness.Member(operator, 2, "--upload-limit", "64kbit/s")]
    for index, member in enumerate(members):
        member.output_directory.mkdir()
        (member.output_directory / f"film{index}").write_bytes(harness.write_random_file(operator.source / f"film{index}", 4_000_000))
    operator.publish_pack("--piece-size", "4KiB")
    peers = [member.start_peer() for member in members]
    backups = {member.state_directory / "ledger": harness.WORK_DIRECTORY / f"backup{member.port}" for member in members[: 1 if harness.IS_CONTROL else 2]}
    assert harness.wait_until(lambda: all(ledger.exists() for ledger in backups), 30)
    time.sleep(3)
    for ledger, backup in backups.items():
        save_ledger(ledger, backup)
    server = operator.start_server()
    assert wait_for_swaps(90)
    for process in server, *peers:
        harness.stop_process(process)  # An orderly stop saves the partner's address.

    for ledger, backup in backups.items():
        restore_ledger(backup, ledger)
    harness.emulate_reboot()
    peers = [member.start_peer() for member in members]
    wait_for_swaps(30)
    time.sleep(3)
    for process in peers:
        harness.stop_process(process, signal.SIGKILL)
    peak_balance = max(accumulate(list_transfers()))
    harness.exit_with_verdict(peak_balance > PAIR_BOUND, f"the first member gave {peak_balance} pieces beyond those that it received")

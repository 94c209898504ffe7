"""Two members trade, and the slower uplink leaves the first two pieces ahead. The server stops. Both get their ledger back from a disk image
that precedes those swaps, reboot, and trade again.

Expected: the first gives at most 2 pieces beyond those that it has received. The control restores only the first member's ledger.
"""

import signal
import struct
import time
from itertools import accumulate

import harness

PAIR_BOUND = 2
TRACE_HEADER_SIZE, EVENT = 64, struct.Struct("<qQQQQIII11xB")
BLOCK_SENT, PIECE_RECEIVED = 9, 11
TRACE_DIRECTORY = harness.WORK_DIRECTORY / "trace"


def list_transfers() -> list[int]:
    """Returns 1 for each piece that the first member started to send and -1 for each that it received, in order. A resent one counts once."""
    events: list[tuple[int, ...]] = []
    for path in TRACE_DIRECTORY.glob("*.trace"):
        data = path.read_bytes()
        events += EVENT.iter_unpack(data[TRACE_HEADER_SIZE : len(data) // EVENT.size * EVENT.size])
    transfers = dict.fromkeys((kind, sequence, piece) for _, _, sequence, piece, *_, kind in sorted(events) if kind in (BLOCK_SENT, PIECE_RECEIVED))
    return [1 if kind == BLOCK_SENT else -1 for kind, _, _ in transfers]


def wait_for_swaps() -> bool:
    initial_count = list_transfers().count(-1)
    return harness.wait_until(lambda: list_transfers().count(-1) > initial_count + 4, 30)


harness.enter_namespaces()
operator = harness.Operator("100kB/s")
members = [harness.Member(operator, 1, "--upload-limit", "4Mbit/s", "--trace", TRACE_DIRECTORY), harness.Member(operator, 2, "--upload-limit", "64kbit/s")]
for index, member in enumerate(members):
    member.output_directory.mkdir()
    (member.output_directory / f"film{index}").write_bytes(harness.write_random_file(operator.source / f"film{index}", 4_000_000))
    peer = member.start_peer()
    assert harness.wait_until((member.state_directory / "ledger").exists, 30)
    time.sleep(2)
    harness.stop_process(peer)
operator.publish_pack("--piece-size", "4KiB")
# A disk image restores a file with its ID. A hard link keeps that, because a start replaces the ledger instead of writing to it.
images = {member.state_directory / "ledger": harness.WORK_DIRECTORY / f"image{member.port}" for member in members[: 1 if harness.IS_CONTROL else 2]}
for ledger, image in images.items():
    image.hardlink_to(ledger)
server = operator.start_server()
peers = [member.start_peer() for member in members]
assert wait_for_swaps()
for process in server, *peers:
    harness.stop_process(process)  # An orderly stop saves the partner's address.

for _ in range(2):
    for ledger, image in images.items():
        ledger.unlink()
        ledger.hardlink_to(image)
    harness.emulate_reboot()
    peers = [member.start_peer() for member in members]
    wait_for_swaps()
    time.sleep(3)
    for process in peers:
        harness.stop_process(process, signal.SIGKILL)
peak_balance = max(accumulate(list_transfers()))
harness.exit_with_verdict(peak_balance > PAIR_BOUND, f"the first member gave {peak_balance} pieces beyond those that it received")

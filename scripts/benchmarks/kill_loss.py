"""The most that a member has written and not committed, over several kills during a download from one origin.

strace, which it needs, delays each sync, so that the disk is slower than the network.
"""

import json
import shutil
from functools import partial

from benchmarks.pack_files import list_files, require_equal_files, write_pack
from benchmarks.workspace import Figures, Member, Process, Workspace, read_usage

SIZE, FILE_COUNT = 2 * 10**9, 20
KILL_COUNT = 3
SLOW_DISK_PREFIX = "strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=300ms".split()


def has_written(peer: Process, byte_count: int) -> bool:
    return read_usage(peer)["written_mb"] * 1e6 >= byte_count


def measure(workspace: Workspace) -> Figures:
    write_pack(workspace.source_directory, workspace.size, workspace.file_count)
    workspace.publish_pack()
    lost_bytes = 0
    workspace.start_server()
    for number in range(1, KILL_COUNT + 1):
        member = Member(workspace, f"member{number}")
        peer = member.start_peer(prefix=SLOW_DISK_PREFIX)
        workspace.wait_until(partial(has_written, peer, workspace.size * number // (KILL_COUNT + 1)))
        workspace.stop_process(peer, is_kill=True)
        stored_paths = [path for path in list_files(member.output_directory) if path.suffix == ".bin" or path.parent.name.startswith("partial-")]
        held_bytes = sum(file["held_bytes"] for file in json.loads(workspace.run_pollen("files", "list", member.output_directory, "--json")))
        lost_bytes = max(lost_bytes, sum(path.stat().st_blocks * 512 for path in stored_paths) - held_bytes)
        if number < KILL_COUNT:
            shutil.rmtree(member.output_directory)
    member.start_peer()
    member.wait_for_state("complete")
    require_equal_files(workspace.source_directory, member.output_directory)
    return {"lost_mb": lost_bytes / 1e6}

"""The most that a member has written and not committed, over several kills during a download from one origin."""

import json
from functools import partial

from benchmarks.pack_files import list_files, require_equal_files, write_pack
from benchmarks.workspace import Figures, Member, Process, Workspace, read_usage

SIZE, FILE_COUNT = 4 * 10**9, 20
KILL_COUNT = 3


def has_written(peer: Process, byte_count: int) -> bool:
    return read_usage(peer)["written_mb"] * 1e6 >= byte_count


def measure(workspace: Workspace) -> Figures:
    write_pack(workspace.source_directory, workspace.size, workspace.file_count)
    workspace.publish_pack()
    member, lost_bytes = Member(workspace), 0
    workspace.start_server()
    for _ in range(KILL_COUNT):
        peer = member.start_peer()
        workspace.wait_until(partial(has_written, peer, workspace.size // (KILL_COUNT + 1)))
        workspace.stop_process(peer, is_kill=True)
        stored_paths = [path for path in list_files(member.output_directory) if path.suffix == ".bin" or path.parent.name.startswith("partial-")]
        held_bytes = sum(file["held_bytes"] for file in json.loads(workspace.run_pollen("files", "list", member.output_directory, "--json")))
        lost_bytes = max(lost_bytes, sum(path.stat().st_blocks * 512 for path in stored_paths) - held_bytes)
    member.start_peer()
    member.wait_for_state("complete")
    require_equal_files(workspace.source_directory, member.output_directory)
    return {"lost_mb": lost_bytes / 1e6}

"""A restart with a cold cache: until "complete", against the disk's read time, and until a new file is finished."""

from benchmarks.pack_files import evict_files, require_equal_files, time_cold_read, write_pack, write_sparse_file
from benchmarks.workspace import Figures, Member, Workspace, read_usage

SIZE, FILE_COUNT = 4 * 10**9, 500
NEW_PATH, NEW_SIZE = "last/new.bin", 4 * 10**6


def measure(workspace: Workspace) -> Figures:
    write_pack(workspace.source_directory, workspace.size, workspace.file_count)
    write_sparse_file(workspace.source_directory / NEW_PATH, NEW_SIZE)
    workspace.publish_pack()
    member = Member(workspace)
    workspace.start_server()
    peer = member.start_peer()
    figures = {"download_seconds": member.wait_for_state("complete")}
    workspace.stop_process(peer)
    figures["disk_read_seconds"] = time_cold_read(member.output_directory)

    evict_files(member.output_directory)
    peer = member.start_peer()
    figures |= {"complete_seconds": member.wait_for_state("complete")} | read_usage(peer)
    workspace.stop_process(peer)
    if figures["read_mb"] * 1e6 < workspace.size:
        raise RuntimeError(f"the member was complete after reading {figures['read_mb']} MB, expected every file")

    partial_directory = member.state_directory / "partial-1"
    partial_directory.mkdir(exist_ok=True)
    (member.output_directory / NEW_PATH).rename(partial_directory / str(workspace.file_count))  # as if its last piece had just arrived
    evict_files(member.output_directory)
    member.start_peer()
    figures["new_file_seconds"] = workspace.wait_until((member.output_directory / NEW_PATH).exists)
    workspace.close()
    require_equal_files(workspace.source_directory, member.output_directory)
    return figures

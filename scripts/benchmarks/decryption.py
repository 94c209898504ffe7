"""The decryption of one preloaded film, from the arrival of its key until it has its final path."""

import time

from benchmarks.pack_files import evict_files, require_equal_files, time_synced_rewrite, write_sparse_file
from benchmarks.workspace import Figures, Member, Workspace, read_usage

SIZE = 2 * 10**9
BATCH_SIZE = 32 << 20
FILM_NAME = "premiere.mkv"


def measure(workspace: Workspace) -> Figures:
    write_sparse_file(workspace.source_directory / FILM_NAME, workspace.size)
    workspace.publish_pack("--embargo", "*", "--piece-size", "256KiB")
    member = Member(workspace)
    workspace.start_server()
    peer = member.start_peer()
    member.wait_for_state("preloaded")
    workspace.stop_process(peer)  # A release finds an idle member, not one that is tuned for a fast download.
    peer = member.start_peer()
    member.wait_for_state("preloaded")
    time.sleep(3)
    evict_files(member.output_directory)
    before = read_usage(peer)
    workspace.start_process("release", workspace.program, "release", workspace.operator_directory, 1, "--yes")
    workspace.wait_until((member.state_directory / "embargo-keys").exists)
    seconds = workspace.wait_until((member.output_directory / FILM_NAME).exists)
    usage = {key: value if key == "peak_memory_mb" else value - before[key] for key, value in read_usage(peer).items()}
    require_equal_files(workspace.source_directory, member.output_directory)
    workspace.close()
    rewrite_seconds = time_synced_rewrite(member.output_directory / FILM_NAME, BATCH_SIZE)
    return {"seconds": seconds, "mb_per_second": workspace.size / 1e6 / seconds, "disk_rewrite_mb_per_second": workspace.size / 1e6 / rewrite_seconds} | usage

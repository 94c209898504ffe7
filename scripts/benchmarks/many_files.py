"""The download of many small files from one origin."""

import os

from benchmarks import libtorrent_pair
from benchmarks.pack_files import require_equal_files, write_pack
from benchmarks.workspace import Figures, Member, Workspace, read_usage

SIZE, FILE_COUNT = 600 * 10**6, 60_000


def measure(workspace: Workspace) -> Figures:
    write_pack(workspace.source_directory, workspace.size, workspace.file_count)
    workspace.publish_pack()
    member = Member(workspace)
    workspace.start_server()
    os.sync()
    peer = member.start_peer()
    figures = {"seconds": member.wait_for_state("complete")} | read_usage(peer)
    workspace.close()
    require_equal_files(workspace.source_directory, member.output_directory)
    if workspace.libtorrent_python:
        figures["libtorrent_seconds"] = libtorrent_pair.time_download(workspace)
    return figures

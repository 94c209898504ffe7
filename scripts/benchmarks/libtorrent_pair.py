"""Runs the libtorrent node of the lab as one origin and one member."""

import json
import shutil

from benchmarks.pack_files import list_files, require_equal_files
from benchmarks.workspace import REPOSITORY, Process, Workspace, find_free_port, is_listening

NODE_SCRIPT = REPOSITORY / "internal/testbed/lab/libtorrent_node.py"


def time_download(workspace: Workspace, piece_size: int = 4 << 20) -> float:
    """Returns the seconds from the member's start until it has every file of source_directory, none of them synced or read back."""
    directory, port = workspace.directory / "libtorrent", find_free_port()
    source_directory, output_directory = directory / "source", directory / "output"
    for path in source_directory, directory / "tracker":
        path.mkdir(parents=True)
    for path in list_files(workspace.source_directory):  # The node expects one directory.
        (source_directory / path.name).hardlink_to(path)

    def start_node(role: str) -> Process:
        is_member = role == "member"
        settings = {
            "role": role,
            "pack_directory": str(output_directory if is_member else source_directory),
            "torrent_path": str(directory / "pack.torrent"),
            "tracker_directory": str(directory / "tracker"),
            "completion_path": str(directory / "completion"),
            "address": f"127.0.0.2:{port + 1}" if is_member else f"127.0.0.1:{port}",
            "origin_address": f"127.0.0.1:{port}",
            "member_count": 1,
            "piece_size": piece_size,
            "origin_slots": 1,
        } | dict.fromkeys(("super_seeding", "encrypted", "shaped"), False)
        return workspace.start_process(f"libtorrent-{role}", workspace.libtorrent_python, "-B", NODE_SCRIPT, json.dumps(settings))

    publisher = start_node("publisher")
    workspace.wait_until(lambda: publisher.poll() == 0)
    origin = start_node("origin")
    workspace.wait_until(lambda: is_listening(port))
    member = start_node("member")
    seconds = workspace.wait_until((directory / "completion").exists)
    member.wait()
    workspace.stop_process(origin, is_kill=True)
    require_equal_files(source_directory, output_directory)
    shutil.rmtree(directory)
    return seconds

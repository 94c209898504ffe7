"""The first publication of a pack that is not in the page cache."""

import resource
import subprocess
import time
from pathlib import Path

from benchmarks.pack_files import evict_files, time_cold_read, write_pack
from benchmarks.workspace import Figures, Workspace

SIZE, FILE_COUNT = 8 * 10**9, 1000
LIBTORRENT_SCRIPT = """
import libtorrent, os, sys
files = libtorrent.file_storage()
libtorrent.add_files(files, sys.argv[1])
torrent = libtorrent.create_torrent(files, 4 << 20, libtorrent.create_torrent.v1_only)
libtorrent.set_piece_hashes(torrent, os.path.dirname(sys.argv[1]))
torrent.generate()
"""


def read_child_usage() -> tuple[float, int]:
    """Returns the CPU seconds of the finished children, and the bytes that they and this process have passed to read calls."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime, int(Path("/proc/self/io").read_text().split()[1])


def measure(workspace: Workspace) -> Figures:
    write_pack(workspace.source_directory, workspace.size, workspace.file_count)
    figures = {"read_seconds": time_cold_read(workspace.source_directory)}
    evict_files(workspace.source_directory)
    former_cpu_seconds, former_read_bytes = read_child_usage()
    figures["seconds"] = workspace.publish_pack()
    cpu_seconds, read_bytes = read_child_usage()
    figures |= {"cpu_seconds": cpu_seconds - former_cpu_seconds, "read_copies": (read_bytes - former_read_bytes) / workspace.size}
    if workspace.libtorrent_python:
        evict_files(workspace.source_directory)
        start = time.monotonic()
        subprocess.run([workspace.libtorrent_python, "-c", LIBTORRENT_SCRIPT, workspace.source_directory], check=True)
        figures["libtorrent_seconds"] = time.monotonic() - start
    return figures

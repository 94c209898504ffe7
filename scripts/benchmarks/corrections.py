"""The megabytes on the wire that one complete member gets after real edits of a film. It needs ffmpeg, and mkvmerge for Matroska."""

import os
import re
import shutil
import subprocess
import time
import urllib.request
from contextlib import closing
from pathlib import Path

from benchmarks.pack_files import require_equal_files
from benchmarks.workspace import Figures, Member, Workspace, find_free_port

SIZE = 181 * 10**6
VIDEO_BITS_PER_SECOND = 12 * 10**6
SUBTITLE_INTERVAL_SECONDS = 4
# The dashboard reads the servers' counts once a second.
METRICS_DELAY_SECONDS = 2

FFMPEG, FASTSTART = "ffmpeg -v error -y", "-movflags +faststart"
TONE = "-f lavfi -i sine=r=48000 -map 0:v -map 1:a -shortest -c:v copy -c:a aac"
# Each edit has its original, and the command that writes the corrected film to "edited".
EDITS = {
    "mp4_title": ("film.mp4", f"{FFMPEG} -i film.mp4 -c copy -metadata title=Corrected {FASTSTART} -f mp4 edited"),
    "mp4_subtitles": ("film.mp4", f"{FFMPEG} -i film.mp4 -i film.srt -map 0 -map 1 -c copy -c:s mov_text {FASTSTART} -f mp4 edited"),
    "mp4_moved_index": ("film.mp4", f"{FFMPEG} -i film.mp4 -c copy -f mp4 edited"),
    "mp4_cut_scene": ("film.mp4", f"{FFMPEG} -f concat -i scenes.txt -c copy {FASTSTART} -f mp4 edited"),
    "mp4_new_audio": ("film.mp4", f"{FFMPEG} -i film.mp4 {TONE} {FASTSTART} -f mp4 edited"),
    "mkv_title": ("film.mkv", "mkvmerge -q -o edited --title Corrected film.mkv"),
    "mkv_subtitles": ("film.mkv", "mkvmerge -q -o edited film.mkv film.srt"),
}


def format_instant(seconds: int) -> str:
    return time.strftime("%H:%M:%S,000", time.gmtime(seconds))


def run_tool(directory: Path, command: str) -> None:
    subprocess.run(command.split(), cwd=directory, stdin=subprocess.DEVNULL, check=True)


def write_originals(directory: Path, size: int) -> None:
    """Writes a film of noise, which has no repeated bytes, with subtitles and a list of scenes that leaves out a tenth of it."""
    seconds = size * 8 // VIDEO_BITS_PER_SECOND
    inputs = "-f lavfi -i color=gray:s=640x360:r=24,noise=alls=40:allf=t -f lavfi -i anoisesrc=r=48000"
    run_tool(directory, f"{FFMPEG} {inputs} -t {seconds} -c:v libx264 -preset ultrafast -b:v {VIDEO_BITS_PER_SECOND} -c:a aac {FASTSTART} film.mp4")
    starts = range(SUBTITLE_INTERVAL_SECONDS, seconds - SUBTITLE_INTERVAL_SECONDS, SUBTITLE_INTERVAL_SECONDS)
    subtitles = (f"{number}\n{format_instant(start)} --> {format_instant(start + 2)}\nLine {number}\n\n" for number, start in enumerate(starts, 1))
    (directory / "film.srt").write_text("".join(subtitles))
    (directory / "scenes.txt").write_text(f"file film.mp4\noutpoint {seconds * 0.35}\nfile film.mp4\ninpoint {seconds * 0.45}\n")
    if shutil.which("mkvmerge"):
        run_tool(directory, "mkvmerge -q -o film.mkv film.mp4")


def read_egress_bytes(dashboard_address: str) -> int:
    time.sleep(METRICS_DELAY_SECONDS)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{dashboard_address}/metrics") as response:
        return int(re.findall(r"^pollen_egress_bytes_total (\d+)", response.read().decode(), re.MULTILINE)[0])


def publish_film(workspace: Workspace, film: Path) -> None:
    workspace.source_directory.mkdir(parents=True, exist_ok=True)
    published = workspace.source_directory / "film"
    published.unlink(missing_ok=True)
    published.hardlink_to(film)
    os.utime(published, (time.time() - 3600,) * 2)
    workspace.publish_pack("--piece-size", "256KiB")


def measure_correction(workspace: Workspace, original: Path, edited: Path) -> tuple[float, float]:
    """Returns the megabytes that the server sends, and the seconds until the member is complete."""
    publish_film(workspace, original)
    member, dashboard_address = Member(workspace), f"127.0.0.1:{find_free_port()}"
    workspace.start_server("--dashboard", dashboard_address)
    member.start_peer()
    member.wait_for_state("complete")
    former_bytes = read_egress_bytes(dashboard_address)
    publish_film(workspace, edited)
    seconds = workspace.wait_until(lambda: (status := member.read_status()).get("version") == 2 and status["state"] == "complete")
    require_equal_files(workspace.source_directory, member.output_directory)
    return (read_egress_bytes(dashboard_address) - former_bytes) / 1e6, seconds


def measure(workspace: Workspace) -> Figures:
    directory, figures = workspace.directory, Figures()
    write_originals(directory, workspace.size)
    for name, (original, command) in EDITS.items():
        if not (directory / original).exists():
            continue
        run_tool(directory, command)
        with closing(Workspace(workspace.program, directory / name, workspace.size, 1, None)) as swarm:
            figures[f"{name}_mb"], figures[f"{name}_seconds"] = measure_correction(swarm, directory / original, directory / "edited")
        shutil.rmtree(directory / name)
        (directory / "edited").unlink()
    return figures

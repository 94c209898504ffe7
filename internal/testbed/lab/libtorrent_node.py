"""One libtorrent node for `pollen-lab libtorrent`. The only argument is its settings as JSON.

Every discovery protocol is off. In place of a tracker, each running node has a file named after
its address in a shared directory.
"""

import json
import os
import random
import sys
import threading
import time
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import libtorrent

CONNECTION_LIMIT = 50
CONNECTION_TARGET = 40
MAX_OPEN_FILE_COUNT = 8192
ANNOUNCE_INTERVAL_SECONDS = 15.0
ALERT_TIMEOUT_MILLISECONDS = 1000
PIECE_POLL_SECONDS = 0.025
DEFAULT_PRIORITY = 4
DEADLINE_PIECE_COUNT = 32
DEADLINE_STEP_MILLISECONDS = 500


@dataclass(frozen=True)
class Settings:
    role: str  # "publisher", "origin" or "member"
    pack_directory: str
    torrent_path: str
    tracker_directory: str
    completion_path: str
    state_directory: str  # empty unless the member plays a film
    address: str
    origin_address: str
    member_count: int
    piece_size: int
    origin_slots: int
    super_seeding: bool
    encrypted: bool
    deadlines: bool
    shaped: bool


def publish_torrent(settings: Settings) -> None:
    files = libtorrent.file_storage()
    libtorrent.add_files(files, settings.pack_directory)
    # Version 1 needs no padding between files, like Pollen's pack.
    torrent = libtorrent.create_torrent(files, settings.piece_size, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(torrent, str(Path(settings.pack_directory).parent))
    Path(settings.torrent_path).write_bytes(libtorrent.bencode(torrent.generate()))


def build_session_options(settings: Settings, file_count: int) -> dict[str, int | str]:
    policy = libtorrent.enc_policy.forced if settings.encrypted else libtorrent.enc_policy.disabled
    categories = libtorrent.alert.category_t
    options: dict[str, int | str] = {
        f"enable_{protocol}": False
        for protocol in ("dht", "lsd", "upnp", "natpmp", "incoming_utp", "outgoing_utp")
    }
    options.update(
        dht_bootstrap_nodes="",
        listen_interfaces=settings.address,
        outgoing_interfaces=parse_address(settings.address)[0],
        listen_queue_size=1024,
        connections_limit=CONNECTION_LIMIT,
        min_reconnect_time=5,
        file_pool_size=min(file_count, MAX_OPEN_FILE_COUNT),
        alert_mask=int(categories.status_notification | categories.error_notification),
        in_enc_policy=int(policy),
        out_enc_policy=int(policy),
        allowed_enc_level=int(libtorrent.enc_level.rc4),
    )
    if settings.shaped:
        # A short socket queue keeps requests from waiting behind payload.
        options.update(aio_threads=2, send_not_sent_low_watermark=16 << 10)
    else:
        options.update(
            aio_threads=4,
            hashing_threads=4,
            max_out_request_queue=1500,
            max_queued_disk_bytes=64 << 20,
            send_buffer_low_watermark=2 << 20,
            send_buffer_watermark=8 << 20,
            send_buffer_watermark_factor=150,
        )
    if settings.role == "origin":
        options.update(
            connections_limit=2 * settings.member_count + CONNECTION_LIMIT,
            unchoke_slots_limit=settings.origin_slots,
        )
    return options


def start_session(settings: Settings) -> tuple[libtorrent.session, libtorrent.torrent_handle]:
    parameters = libtorrent.add_torrent_params()
    parameters.ti = libtorrent.torrent_info(settings.torrent_path)
    files = parameters.ti.files()
    pack_directory = Path(settings.pack_directory)
    parameters.save_path = str(pack_directory.parent)
    parameters.renamed_files = {
        index: f"{pack_directory.name}/{files.file_name(index)}" for index in range(files.num_files())
    }
    parameters.flags &= ~(libtorrent.torrent_flags.auto_managed | libtorrent.torrent_flags.paused)
    if settings.role == "origin":
        parameters.flags |= libtorrent.torrent_flags.seed_mode
        if settings.super_seeding:
            parameters.flags |= libtorrent.torrent_flags.super_seeding

    no_plugins = 0
    session = libtorrent.session(build_session_options(settings, files.num_files()), no_plugins)
    # Without this filter, loopback peers count as local and are never choked.
    peer_classes = libtorrent.ip_filter()
    peer_classes.add_rule("0.0.0.0", "255.255.255.255", 1 << libtorrent.session.global_peer_class_id)
    session.set_peer_class_filter(peer_classes)
    return session, session.add_torrent(parameters)


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def connect_peers(settings: Settings, torrent: libtorrent.torrent_handle) -> None:
    others = [name for name in os.listdir(settings.tracker_directory) if name != settings.address]
    # Other members dial the remaining half.
    dial_count = max(0, CONNECTION_TARGET - torrent.status().num_peers + 1) // 2
    for address in [settings.origin_address, *random.sample(others, min(len(others), dial_count))]:
        torrent.connect_peer(parse_address(address))


def write_completion(settings: Settings, torrent: libtorrent.torrent_handle) -> None:
    """Record the time, and the most pieces that a connected member gave beyond what it received."""
    origin_host = parse_address(settings.origin_address)[0]
    members = [peer for peer in torrent.get_peer_info() if peer.ip[0] != origin_host]
    surplus_bytes = max((peer.total_download - peer.total_upload for peer in members), default=0)
    completion = {"unix_nanoseconds": time.time_ns(), "pair_imbalance": surplus_bytes // settings.piece_size}
    Path(settings.completion_path).write_text(json.dumps(completion))


def serve_films(settings: Settings, torrent: libtorrent.torrent_handle) -> None:
    """Answer the two requests of the lab's players as a Pollen member does, on a daemon thread."""
    info = libtorrent.torrent_info(settings.torrent_path)
    files, piece_size = info.files(), settings.piece_size
    file_indexes = {files.file_name(index): index for index in range(files.num_files())}

    class FilmHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            name = self.path.rpartition("/")[2]
            start, size = files.file_offset(file_indexes[name]), files.file_size(file_indexes[name])
            pieces = range(start // piece_size, (start + size - 1) // piece_size + 1)
            is_read = "Range" in self.headers
            self.send_response(206 if is_read else 200)
            self.end_headers()
            if not is_read:
                missing_bytes = piece_size * sum(not torrent.have_piece(piece) for piece in pieces)
                readiness = {"file": {"path": name, "version": "1"}, "missing_bytes": missing_bytes}
                self.wfile.write(json.dumps(readiness).encode())
                return
            offset = int(self.headers["Range"].removeprefix("bytes=").rstrip("-"))
            rest = range((start + offset) // piece_size, pieces.stop)
            torrent.clear_piece_deadlines()
            if not settings.deadlines:
                torrent.set_flags(libtorrent.torrent_flags.sequential_download)
                torrent.prioritize_pieces([DEFAULT_PRIORITY * (piece in rest) for piece in range(info.num_pieces())])
            for piece in rest:
                if settings.deadlines:
                    for step, later in enumerate(range(piece, min(piece + DEADLINE_PIECE_COUNT, rest.stop))):
                        torrent.set_piece_deadline(later, step * DEADLINE_STEP_MILLISECONDS)
                while not torrent.have_piece(piece):
                    time.sleep(PIECE_POLL_SECONDS)
                end = min((piece + 1) * piece_size - start, size)
                with Path(settings.pack_directory, name).open("rb") as film:
                    self.wfile.write(os.pread(film.fileno(), end - offset, offset))
                offset = end

    server = ThreadingHTTPServer(("127.0.0.1", 0), FilmHandler)
    server.daemon_threads = False  # The interpreter aborts if it exits while one is in libtorrent.
    Path(settings.state_directory).mkdir(exist_ok=True)
    Path(settings.state_directory, "player.url").write_text(f"http://127.0.0.1:{server.server_port}/film/")
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_node(settings: Settings) -> None:
    """Return when a member is complete. An origin runs until it is killed."""
    session, torrent = start_session(settings)
    is_member = settings.role == "member"
    if settings.state_directory:
        serve_films(settings, torrent)
    tracker_entry = Path(settings.tracker_directory, settings.address)
    next_announce = float("inf")
    while True:
        if is_member and time.monotonic() >= next_announce:
            tracker_entry.touch()
            connect_peers(settings, torrent)
            next_announce = time.monotonic() + ANNOUNCE_INTERVAL_SECONDS
        session.wait_for_alert(ALERT_TIMEOUT_MILLISECONDS)
        for alert in session.pop_alerts():
            if isinstance(alert, (libtorrent.file_error_alert, libtorrent.listen_failed_alert)):
                raise RuntimeError(alert.message())
            if isinstance(alert, libtorrent.torrent_checked_alert):
                next_announce = time.monotonic()
            if isinstance(alert, libtorrent.torrent_finished_alert) and not torrent.status().is_seeding:
                # It has the rest of a film, for which the sequential mode had deselected all else.
                torrent.unset_flags(libtorrent.torrent_flags.sequential_download)
                torrent.prioritize_pieces([DEFAULT_PRIORITY] * len(torrent.get_piece_priorities()))
            elif isinstance(alert, libtorrent.torrent_finished_alert) and is_member:
                write_completion(settings, torrent)
                tracker_entry.unlink(missing_ok=True)
                return


def main() -> None:
    settings = Settings(**json.loads(sys.argv[1]))
    if settings.role == "publisher":
        publish_torrent(settings)
    else:
        run_node(settings)


if __name__ == "__main__":
    main()

"""One byte of a complete member's film changes without a new timestamp, as it does when a medium decays.

Expected: the member stops reporting "complete". The control changes the timestamp too.
"""

import mmap
import os

import harness

FILM_SIZE = 64_000_000

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
film = harness.write_random_file(operator.source / "Film.mkv", FILM_SIZE)
version = operator.publish_pack()
operator.start_server()
member.start_peer()
member.wait_for_completion(version)

film_path = member.output_directory / "Film.mkv"
change_time = film_path.stat().st_ctime_ns
# On tmpfs, a write to a page that a read has already mapped updates no timestamp.
with open(film_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[FILM_SIZE // 2] ^= 1
assert film_path.stat().st_ctime_ns == change_time
if harness.IS_CONTROL:
    os.utime(film_path)
is_noticed = harness.wait_until(lambda: not member.is_complete(version), 15) or film_path.read_bytes() == film
harness.exit_with_verdict(not is_noticed, f"the damage is noticed within 15 s: {is_noticed}")

"""A recovery misses a scheduled takedown, and a new cut of its film is published. A member brings the missed catalog, and recover is repeated.

Expected: the new cut is deleted at the time of the takedown. In the control the backup has the takedown.
"""

import shutil
import time

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Notes.txt", 100_000)
harness.write_random_file(operator.source / "Film.mkv", 2_000_000)
version = operator.publish_pack()
backup = harness.WORK_DIRECTORY / "backup"
shutil.copytree(operator.directory, backup)
takedown_time = int(time.time()) + 60
operator.run_command("takedown", "Film.mkv", "--at", time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(takedown_time)), "--yes")
if harness.IS_CONTROL:
    shutil.copytree(operator.directory, backup, dirs_exist_ok=True)
server, peer = operator.start_server(), member.start_peer()
member.wait_for_completion(version)
for process in peer, server:
    harness.stop_process(process)

shutil.rmtree(operator.directory)
backup.rename(operator.directory)
operator.start_server()
operator.run_command("recover")
new_cut = harness.write_random_file(operator.source / "Film.mkv", 2_000_000)
version = operator.publish_pack()
assert harness.wait_until(lambda: harness.fetch_dashboard("readyz"), 20)
member.start_peer()
assert harness.IS_CONTROL or harness.wait_until(lambda: not harness.fetch_dashboard("readyz"), 20), "the server is not outdated"
operator.run_command("recover")
member.wait_for_completion(version, takedown_time - time.time())

assert harness.wait_until(lambda: member.get_status().get("applied_takedowns"), takedown_time - time.time() + 30)
film_path = member.output_directory / "Film.mkv"
has_new_cut = not harness.wait_until(lambda: not film_path.exists(), 5) and film_path.read_bytes() == new_cut
harness.exit_with_verdict(has_new_cut, f"the member has applied the takedown, and has the new cut: {has_new_cut}")

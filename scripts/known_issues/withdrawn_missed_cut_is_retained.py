"""A recovery misses a film's new cut, and the film is taken down. After the merge, the operator publishes the pack without it.

The operator then repeats the unconfirmed takedown, as the dashboard advises.
Expected: the member deletes the cut, or does not count as confirmed. In the control, the backup has the cut.
"""

import shutil
import time

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
backup_directory = harness.WORK_DIRECTORY / "backup"


def save_backup() -> None:
    shutil.copytree(operator.directory, backup_directory, ignore=shutil.ignore_patterns("state"), dirs_exist_ok=True)


def has_confirmation() -> bool:
    return any(takedown["confirmed_count"] for takedown in harness.get_summary().get("takedowns") or [])


def has_hidden_cut() -> bool:
    try:
        return any(cut[2_000_000:2_001_000] in path.read_bytes() for path in member.state_directory.glob("partial-*/*"))
    except FileNotFoundError:
        return has_hidden_cut()


harness.write_random_file(operator.source / "Film.mkv", 4_000_000)
harness.write_random_file(operator.source / "Short.mkv", 900_000)
operator.publish_pack()
save_backup()
cut = harness.write_random_file(operator.source / "Film.mkv", 4_100_000)
version = operator.publish_pack()
if harness.IS_CONTROL:
    save_backup()
server = operator.start_server()
peer = member.start_peer()
member.wait_for_completion(version)
harness.stop_process(peer)
harness.stop_process(server)

shutil.rmtree(operator.directory)
shutil.copytree(backup_directory, operator.directory)
operator.start_server()
operator.run_command("recover")
operator.run_command("takedown", "Film.mkv", "--yes")
time.sleep(3)  # The server loads the takedown.
member.start_peer()
time.sleep(10)  # The member delivers the missed catalog.
operator.run_command("recover")
time.sleep(4)  # The member gets the merged catalog.
(operator.source / "Film.mkv").unlink()
member.wait_for_completion(operator.publish_pack())
operator.run_command("takedown", "Film.mkv", "--yes")
operator.run_command("takedown", "--cancel", "1", "--yes")
is_retained = not harness.wait_until(lambda: not has_hidden_cut(), 30)
is_confirmed = has_confirmation()
harness.exit_with_verdict(is_retained and is_confirmed, f"the cut is in .pollen: {is_retained}; the member counts as confirmed: {is_confirmed}")

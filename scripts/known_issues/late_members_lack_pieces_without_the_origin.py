"""Four of twelve members join when the others hold 70%, and the origin is killed once the first member is complete.

Expected: at most one member is incomplete without the origin. In the control all start together.
Either way the script asserts what is promised: no member claims files that it lacks, and all finish once the origin is back.
"""

import signal

import harness

EARLY_COUNT, LATE_COUNT, LATE_SHARE = 8, 4, 0.7
harness.enter_namespaces()
operator = harness.Operator("3MB/s")
members = [harness.Member(operator, number, "--upload-limit", "500kB/s") for number in range(EARLY_COUNT + LATE_COUNT)]
films = {name: harness.write_random_file(operator.source / name, 1_500_000) for name in (f"{index}.mkv" for index in range(10))}
version = operator.publish_pack("--deadline", "10m")
harness.start_pollen("coordinator", operator.directory)
origin = harness.start_pollen("origin", operator.directory)


def read_held_share(member: harness.Member) -> float:
    status = member.get_status()
    return float(status.get("held_bytes", 0) / (status.get("total_bytes") or 1))


def count_complete_members() -> int:
    complete = [member for member in members if member.is_complete(version)]
    assert all((member.output_directory / name).read_bytes() == data for member in complete for name, data in films.items()), "a complete file is wrong"
    return len(complete)


for number, member in enumerate(members):
    if number == EARLY_COUNT and not harness.IS_CONTROL:
        assert harness.wait_until(lambda: read_held_share(members[0]) >= LATE_SHARE, 60), f"the first member does not reach {LATE_SHARE:.0%}"
    member.start_peer()
assert harness.wait_until(count_complete_members, 60), "no member completes"
harness.stop_process(origin, signal.SIGKILL)
is_stranded = not harness.wait_until(lambda: count_complete_members() >= len(members) - 1, 35)
shares = sorted(round(read_held_share(member), 2) for member in members)

harness.start_pollen("origin", operator.directory)
assert harness.wait_until(lambda: count_complete_members() == len(members), 60), "not every member completes once the origin is back"
harness.exit_with_verdict(is_stranded, f"without the origin the members reached {shares} of the pack, and all completed after its restart")

"""serve is down over the deadline, while the only member finishes in time through a second server. A correction precedes the restart.

Expected: the verdict is "target met". The control restarts serve before the correction.
"""

import time

import harness

DEADLINE_SECONDS = 55

harness.enter_namespaces()
operator = harness.TwoServerOperator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 6_000_000)
version = operator.publish_pack("--deadline", f"{DEADLINE_SECONDS}s")
deadline = time.monotonic() + DEADLINE_SECONDS
server = operator.start_servers("origin", "coordinator")
member.start_peer()
assert harness.wait_until(lambda: member.get_status().get("held_bytes"), 30)
harness.stop_process(server)
member.wait_for_completion(version, deadline - 3 - time.monotonic())
time.sleep(deadline + 3 - time.monotonic())

if harness.IS_CONTROL:
    operator.start_server()
    harness.wait_for_reported_completion()
harness.write_random_file(operator.source / "Notes.txt", 1000)
version = operator.publish_pack()
member.wait_for_completion(version)
if not harness.IS_CONTROL:
    operator.start_server()
harness.exit_with_dashboard_verdict()

"""A complete member reports a lost file, and serve stops. The member repairs it from the second origin. serve returns after the deadline.

Expected: the verdict is "target met". In the control serve keeps running.
"""

import time

import harness

DEADLINE_SECONDS = 70

harness.enter_namespaces()
operator = harness.TwoServerOperator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 6_000_000)
version = operator.publish_pack("--deadline", f"{DEADLINE_SECONDS}s")
deadline = time.monotonic() + DEADLINE_SECONDS
server = operator.start_servers("origin")
member.start_peer()
harness.wait_for_reported_completion()

(member.output_directory / "Film.mkv").unlink()
assert harness.wait_until(lambda: harness.get_statuses()[1] != "complete", 20)
if not harness.IS_CONTROL:
    harness.stop_process(server)
member.wait_for_completion(version, deadline - 3 - time.monotonic())
time.sleep(deadline + 3 - time.monotonic())
if not harness.IS_CONTROL:
    operator.start_server()
harness.exit_with_dashboard_verdict()

"""serve is paused from the middle of a download until after the deadline. The member finishes in time through the second origin.

Expected: the verdict is "target met". The control kills and restarts serve instead.
"""

import signal
import subprocess
import time

import harness

DEADLINE_SECONDS, FILM_SIZE = 25, 6_000_000

harness.enter_namespaces()
operator = harness.TwoServerOperator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", FILM_SIZE)
version = operator.publish_pack("--deadline", f"{DEADLINE_SECONDS}s")
deadline = time.monotonic() + DEADLINE_SECONDS
server = operator.start_servers("origin")
# Only the second origin is reachable, so that the pause does not delay the download.
subprocess.run(["ip", "rule", "add", "priority", "2", "lookup", "local"], check=True)
subprocess.run(["ip", "rule", "delete", "priority", "0"], check=True)
subprocess.run(["ip", "rule", "add", "priority", "1", "dport", str(harness.ORIGIN_PORT), "prohibit"], check=True)
peer = member.start_peer()
assert harness.wait_until(lambda: member.get_status().get("held_bytes", 0) > FILM_SIZE // 2, 20)

server.send_signal(signal.SIGKILL if harness.IS_CONTROL else signal.SIGSTOP)
member.wait_for_completion(version, deadline - 2 - time.monotonic())
time.sleep(1)
# The member is paused too, so that the report which waits in the socket reaches the dashboard before a newer one.
peer.send_signal(signal.SIGSTOP)
time.sleep(deadline + 3 - time.monotonic())
if harness.IS_CONTROL:
    operator.start_server()
server.send_signal(signal.SIGCONT)
time.sleep(5)
peer.send_signal(signal.SIGCONT)
harness.exit_with_dashboard_verdict()

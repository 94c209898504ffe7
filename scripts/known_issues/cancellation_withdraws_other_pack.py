"""Each of two packs has a takedown. A member has all other files, and quits. The takedown in the named pack is cancelled.

Expected: the default pack's verdict is "target met". The control cancels nothing.
"""

import json
import time

import harness

DEADLINE_SECONDS = 40

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
named_source = harness.WORK_DIRECTORY / "named_source"
for source in operator.source, named_source:
    for name in "Film.mkv", "Poster.png":
        harness.write_random_file(source / name, 1_000_000)
operator.publish_pack("--deadline", f"{DEADLINE_SECONDS}s")
deadline = time.monotonic() + DEADLINE_SECONDS
operator.run_command("publish", named_source, "--pack", "Day 2", "--yes")
operator.start_server()
peer = member.start_peer()
assert harness.wait_until(lambda: member.get_status().get("state") == "complete", 20)
for path in "Poster.png", "Day 2/Poster.png":
    operator.run_command("takedown", path, "--yes")
assert harness.wait_until(lambda: [takedown["confirmed_count"] for takedown in harness.get_summary()["takedowns"] or []] == [1, 1], 20)
time.sleep(5)  # Its last reports arrive.
harness.stop_process(peer)
time.sleep(2)

if not harness.IS_CONTROL:
    operator.run_command("takedown", "--cancel", 2, "--yes")
time.sleep(max(4, deadline + 2 - time.monotonic()))
verdict = json.loads(harness.fetch_dashboard("api/summary?pack="))["verdict"]
harness.exit_with_verdict(verdict == "target missed", f"the default pack's verdict: {verdict}")

"""The second server is dead, and its name leads to the first machine. A member fetches 20 MB.

Expected: the dashboard's egress is what that machine has sent. In the control the name leads to a machine without a server.
"""

import json
import time

import harness
import machines

machines.enter_namespaces()
first, second, operator = machines.Machine(1), machines.Machine(2), harness.Operator()
machines.set_names(a=first, b=second if harness.IS_CONTROL else first)
machines.apply_settings(operator, ["a"], {"a": 0.5, "b": 0.5}, budget="8MB/s", egress_limit="45MB")
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 20_000_000)
version = operator.publish_pack()
first.start_server("serve", operator.directory)
member.start_peer()
member.wait_for_completion(version)

time.sleep(15)  # serve polls the second name.
share = json.loads(first.fetch_page("/api/summary"))["egress_bytes"] / first.get_sent_bytes()
harness.exit_with_verdict(share > 1.5, f"the dashboard has {share:.0%} of the bytes that were sent")

"""Without a total, the first of two origins sends 20 MB and stops for good. A new machine takes its place under another name. A first total of 40 MB is signed.

Expected: all three together send at most that. The control lists the surviving origin first.
"""

import time
from functools import partial

import harness
import machines

TOTAL = 40_000_000

machines.enter_namespaces()
removed, remaining, replacement, operator = machines.Machine(1), machines.Machine(2), machines.Machine(3), harness.Operator()
machines.set_names(a=removed, b=remaining, c=replacement)
machines.apply_settings(operator, ["b"], {"a": 0.95, "b": 0.05})
members = [harness.Member(operator, number) for number in range(1, 4)]
harness.write_random_file(operator.source / "Film.mkv", 20_000_000)
version = operator.publish_pack()
origin = removed.start_server("origin", machines.copy_directory(operator, "removed"))
remaining.start_server("coordinator", operator.directory)
remaining.start_server("origin", operator.directory, 1)
peer = members[0].start_peer()
members[0].wait_for_completion(version)
harness.stop_process(peer)
time.sleep(15)  # The second origin polls the first one's count.
harness.stop_process(origin)

shares = {"b": 0.05, "c": 0.95} if harness.IS_CONTROL else {"c": 0.95, "b": 0.05}
machines.apply_settings(operator, ["b"], shares)
replacement.start_server("origin", machines.copy_directory(operator, "replacement"), int(harness.IS_CONTROL))
time.sleep(12)  # The replacement polls the second origin.
machines.apply_settings(operator, ["b"], shares, egress_limit=f"{TOTAL}B")
for member in members[1:]:
    peer = member.start_peer()
    harness.wait_until(partial(member.is_complete, version), 20)
    harness.stop_process(peer)
share = sum(machine.get_sent_bytes() for machine in (removed, remaining, replacement)) / TOTAL
harness.exit_with_verdict(share > 1, f"the machines sent {share:.0%} of the total")

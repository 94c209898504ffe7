"""The only origin moves from machine a, where serve keeps running, to c. When apply runs, the name of c still leads to a. Then c gets its record and starts.

Expected: both machines together keep to the budget. In the control the name is right from the start.
"""

import time

import harness
import machines

BUDGET = 2_000_000

machines.enter_namespaces()
first, replacement, operator = machines.Machine(1), machines.Machine(2), harness.Operator()
machines.set_names(a=first, c=replacement if harness.IS_CONTROL else first)
machines.apply_settings(operator, ["a", "c"], {"a": 1.0}, budget=f"{BUDGET}B/s")
members = [harness.Member(operator, number) for number in range(1, 5)]
harness.write_random_file(operator.source / "Film.mkv", 200_000_000)
operator.publish_pack()
first.start_server("serve", operator.directory)
for member in members[:2]:
    member.start_peer()
time.sleep(3)

machines.apply_settings(operator, ["a", "c"], {"c": 1.0}, budget=f"{BUDGET}B/s")
time.sleep(10)
machines.set_names(a=first, c=replacement)
time.sleep(6)  # Cached names expire.
directory = machines.copy_directory(operator, "replacement")
replacement.start_server("origin", directory)
replacement.start_server("coordinator", directory, 1)
for member in members[2:]:
    member.start_peer()
start_time, start_bytes = time.monotonic(), first.get_sent_bytes() + replacement.get_sent_bytes()
time.sleep(25)
share = (first.get_sent_bytes() + replacement.get_sent_bytes() - start_bytes) / (time.monotonic() - start_time) / BUDGET
harness.exit_with_verdict(share > 1.02, f"the machines sent {share:.0%} of the budget")

"""serve runs on machine a, which is the only coordinator, and a second origin on b. The operator deletes a's origin section.

Expected: the coordinator goes on, and a new member completes. In the control a keeps a share of 0.01.
"""

import harness
import machines

machines.enter_namespaces()
first, second, operator = machines.Machine(1), machines.Machine(2), harness.Operator()
machines.set_names(a=first, b=second)
machines.apply_settings(operator, ["a"], {"a": 0.5, "b": 0.5})
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 4_000_000)
version = operator.publish_pack()
first.start_server("serve", operator.directory)
origin = second.start_server("origin", machines.copy_directory(operator, "second"), 1)

machines.apply_settings(operator, ["a"], {"a": 0.01, "b": 0.99} if harness.IS_CONTROL else {"b": 1.0})
harness.stop_process(origin)
second.start_server("origin", machines.copy_directory(operator, "second"), int(harness.IS_CONTROL))
member.start_peer()
is_complete = harness.wait_until(lambda: member.is_complete(version), 30)
harness.exit_with_verdict(not is_complete and not member.get_status().get("registered"), f"a new member completes: {is_complete}")

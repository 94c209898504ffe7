"""The only origin's new name is listed beside its old one, and then the old section is deleted.

Expected: serve goes on. The control replaces the name in one step.
"""

import time

import harness
import machines

machines.enter_namespaces()
machine, operator = machines.Machine(1), harness.Operator()
machines.set_names(a=machine, origin=machine)
machines.apply_settings(operator, ["a"], {"a": 1.0})
harness.write_random_file(operator.source / "Film.mkv", 1_000_000)
operator.publish_pack()
machine.start_server("serve", operator.directory)

if not harness.IS_CONTROL:
    machines.apply_settings(operator, ["a"], {"a": 0.5, "origin": 0.5})
    time.sleep(12)  # serve polls the new name.
machines.apply_settings(operator, ["a"], {"origin": 1.0})
time.sleep(20)
readiness = machine.fetch_page("/readyz")
harness.exit_with_verdict("no share of the budget" in readiness, f"/readyz: {readiness}")

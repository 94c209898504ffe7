"""Eight named members would miss the deadline. After the second origin has assisted them, a machine with its address and without its state replaces it.

Expected: the origins together spend at most assist_limit on assist. The control only restarts that origin.
"""

import re
import tempfile
import time

import harness
import machines

ASSIST_LIMIT = 8_000_000

machines.enter_namespaces()
first, second, operator = machines.Machine(1), machines.Machine(2), harness.Operator()
machines.set_names(a=first, b=second)
machines.apply_settings(operator, ["a"], {"a": 0.1, "b": 0.9}, budget="2MB/s", assist_limit=f"{ASSIST_LIMIT}B")
members = [harness.Member(operator, number, "--upload-limit", "100kbit/s") for number in range(1, 9)]
harness.write_random_file(operator.source / "Film.mkv", 4_000_000)
operator.publish_pack("--deadline", "120s")
for number in range(1, len(members) + 1):
    operator.run_command("assist", number)
with tempfile.TemporaryFile("a+") as log:
    server = first.start_server("serve", operator.directory, log=log)
    origin = second.start_server("origin", machines.copy_directory(operator, "second"), 1, log)
    for member in members:
        member.start_peer()
    time.sleep(40)
    harness.stop_process(origin)

    origin = second.start_server("origin", machines.copy_directory(operator, "second" if harness.IS_CONTROL else "replacement"), 1, log)
    time.sleep(45)
    for process in origin, server:
        harness.stop_process(process)
    log.seek(0)
    share = sum(map(int, re.findall(r"assist_bytes=(\d+)", log.read()))) / ASSIST_LIMIT
harness.exit_with_verdict(share > 1, f"the origins logged {share:.0%} of assist_limit when they stopped")

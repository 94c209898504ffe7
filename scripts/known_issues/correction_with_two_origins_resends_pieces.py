"""Two origins have sent the first copy of 32 MB to eight members, who are still trading. A correction adds 500 kB.

Expected: the origins send at most 3 MB for it. The control has one origin.
"""

import time

import harness

PACK_SIZE, MAX_CORRECTION_BYTES = 32_000_000, 3_000_000

harness.enter_namespaces()
harness.start_egress_counter()
operator = harness.Operator("6MB/s") if harness.IS_CONTROL else harness.TwoServerOperator("6MB/s")
operator.disable_assist()
members = [harness.Member(operator, number, "--upload-limit", "1Mbit/s") for number in range(1, 9)]
harness.write_random_file(operator.source / "Film.mkv", PACK_SIZE)
operator.publish_pack()
if isinstance(operator, harness.TwoServerOperator):
    operator.start_servers("origin", "coordinator")
else:
    operator.start_server()
for member in members:
    member.start_peer()
assert harness.wait_until(lambda: harness.get_egress_bytes() > PACK_SIZE, 60)
time.sleep(4)
first_copy_bytes = harness.get_egress_bytes()

harness.write_random_file(operator.source / "Notes.txt", 500_000)
version = operator.publish_pack()
assert harness.wait_until(lambda: all(member.get_status()["version"] == version for member in members), 30)
time.sleep(20)
correction_bytes = harness.get_egress_bytes() - first_copy_bytes
harness.exit_with_verdict(correction_bytes > MAX_CORRECTION_BYTES, f"the servers sent {correction_bytes} bytes after a correction of 500000")

"""A clip of 500 kB lies between two other files in a pack with pieces of 256 KiB, and is taken down.

Expected: the member keeps none of it once it has confirmed. The control takes down its neighbours too.
"""

import harness

SAMPLE_SIZE = 10_000

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "A.txt", 4)
clip = harness.write_random_file(operator.source / "Clip.mkv", 500_000)
for name in "Feature.mkv", "Short.mkv":
    harness.write_random_file(operator.source / name, 4_000_000)
version = operator.publish_pack("--piece-size", "256KiB")
operator.start_server()
member.start_peer()
member.wait_for_completion(version)

operator.run_command("takedown", "Clip.mkv", *(["A.txt", "Feature.mkv"] if harness.IS_CONTROL else []), "--yes")
assert harness.wait_until(harness.is_takedown_confirmed, 30)
stored = b"".join(path.read_bytes() for path in member.state_directory.glob("partial-*/*"))
kept_bytes = sum(SAMPLE_SIZE for offset in range(0, len(clip), SAMPLE_SIZE) if clip[offset : offset + SAMPLE_SIZE] in stored)
harness.exit_with_verdict(kept_bytes > 0, f"after the confirmation, hidden files contain {kept_bytes} of the clip's {len(clip)} bytes")

"""The only file of an embargoed pack gets a new cut, which is published from another directory under a mistyped pack name.

Expected: no member can read it before the release. The control has the right name.
"""

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 300_000)
operator.run_command("publish", operator.source, "--pack", "Day 5", "--embargo", "*", "--yes")
operator.start_server()
new_source = harness.WORK_DIRECTORY / "new_source"
new_cut = harness.write_random_file(new_source / "Film.mkv", 300_000)
pack_name = "Day 5" if harness.IS_CONTROL else "Dat 5"
result = harness.call_pollen("publish", operator.directory, new_source, "--pack", pack_name, "--yes")
member.start_peer()
assert harness.wait_until(lambda: member.get_status().get("state") == "preloaded", 60)
film_path = member.output_directory / pack_name / "Film.mkv"
is_readable = film_path.exists() and film_path.read_bytes() == new_cut
harness.exit_with_verdict(is_readable, f"publish exited with {result.returncode}; the member can read the new cut: {is_readable}")

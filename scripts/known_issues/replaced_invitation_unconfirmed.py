"""A complete member continues with a replacement invitation, and then deletes a taken-down film.

Expected: the takedown's list of unconfirmed members is empty. The control keeps the invitation.
"""

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
for name in "Film.mkv", "Other.mkv":
    harness.write_random_file(operator.source / name, 2_000_000)
operator.publish_pack()
operator.start_server()
process = member.start_peer()
harness.wait_for_reported_completion(1)
if not harness.IS_CONTROL:
    harness.stop_process(process)
    member.invitation_path.write_text(operator.run_command("replace", 1))
    member.start_peer()
    harness.wait_for_reported_completion(2)

operator.run_command("takedown", "Film.mkv", "--yes")
assert harness.wait_until(lambda: any(takedown["confirmed_count"] for takedown in harness.get_summary().get("takedowns") or []), 30)
assert not (member.output_directory / "Film.mkv").exists()
unconfirmed_members = list(harness.get_statuses("unconfirmed=1"))
harness.exit_with_verdict(unconfirmed_members == [1], f"the only computer has deleted the film; unconfirmed members: {unconfirmed_members}")

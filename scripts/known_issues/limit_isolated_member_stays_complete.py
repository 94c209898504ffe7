"""A correction is published while a complete member reaches no server.

Expected: the member does not report "complete" for the replaced version. In the control the server keeps running.
"""

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
harness.write_random_file(operator.source / "Film.mkv", 1_000_000)
replaced_version = operator.publish_pack()
server = operator.start_server()
member.start_peer()
member.wait_for_completion(replaced_version)

if not harness.IS_CONTROL:
    harness.stop_process(server)
harness.write_random_file(operator.source / "Notes.txt", 1000)
operator.publish_pack()
is_stale = not harness.wait_until(lambda: not member.is_complete(replaced_version), 45)
harness.exit_with_verdict(is_stale, f"the member reports the replaced version as complete after 45 s: {is_stale}")

"""A film is released in the server's own directory, and a member removes it. With the server stopped, a correction moves it into another embargo.

Expected: the member does not download the film again. The control releases it in the operator's directory too.
"""

import shutil

import harness

harness.enter_namespaces()
operator = harness.Operator()
member = harness.Member(operator)
server_directory = harness.WORK_DIRECTORY / "server"
harness.write_random_file(operator.source / "A.mkv", 2_000_000)
harness.write_random_file(operator.source / "B.mkv", 1_000_000)
operator.publish_pack("--embargo", "A*", "--embargo", "B*")
shutil.copytree(operator.directory, server_directory)
server = harness.start_pollen("serve", server_directory)
member.start_peer()
assert harness.wait_until(lambda: member.get_status().get("state") == "preloaded", 30)
harness.run_pollen("release", server_directory, 1, "--yes")
assert harness.wait_until((member.output_directory / "A.mkv").exists, 30)
harness.run_pollen("files", "remove", member.state_directory, "A.mkv")
assert harness.wait_until(lambda: not (member.output_directory / "A.mkv").exists(), 30)
if harness.IS_CONTROL:
    operator.run_command("release", 1, "--yes")
harness.stop_process(server)

(operator.source / "A.mkv").rename(operator.source / "B2.mkv")
result = harness.call_pollen("publish", operator.directory, operator.source, "--yes", "--outside-embargo", "B2.mkv")
if "already published" in result.stderr:
    harness.exit_with_verdict(False, "publish refused the correction")
assert result.returncode == 0, result.stderr
operator.start_server()
assert harness.wait_until(lambda: (member.get_status().get("state"), member.get_status().get("version")) == ("preloaded", 2), 60)
for embargo_number in 1, 2:
    operator.run_command("release", embargo_number, "--yes")
assert harness.wait_until((member.output_directory / "B.mkv").exists, 60)
is_downloaded = harness.wait_until((member.output_directory / "B2.mkv").exists, 30)
harness.exit_with_verdict(is_downloaded, f"the member has the removed film again: {is_downloaded}")

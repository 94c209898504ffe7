"""The only server runs from its own copy of the operator directory, and stops at the total. The operator raises the total.

Expected: the server resumes. In the control the operator also copies the change log to the server.
"""

import shutil
import sys

import harness


def sign_total(size: str) -> None:
    settings_path.write_text(f'egress_limit = "{size}"\n{settings}')
    print(operator.run_command("apply"), file=sys.stderr)


def is_server_stopped() -> bool:
    return "egress total is spent" in harness.fetch_dashboard("api/summary")


harness.enter_namespaces()
operator = harness.Operator("5MB/s")
settings_path, server_directory = operator.directory / "pollen.toml", harness.WORK_DIRECTORY / "server"
settings = settings_path.read_text()
harness.write_random_file(operator.source / "film.bin", 20_000_000)
version = operator.publish_pack()
member = harness.Member(operator)
shutil.copytree(operator.directory, server_directory)
harness.start_pollen("serve", server_directory, "--dashboard", f"127.0.0.1:{harness.DASHBOARD_PORT}")
assert harness.wait_until(harness.get_summary, 30), "the dashboard does not answer"
sign_total("10MB")
member.start_peer()
assert harness.wait_until(is_server_stopped, 30), "the server does not stop at the total"
sign_total("100MB")
if harness.IS_CONTROL:
    shutil.copytree(operator.directory / "log", server_directory / "log", dirs_exist_ok=True)
has_resumed = harness.wait_until(lambda: not is_server_stopped(), 40)
if has_resumed:
    member.wait_for_completion(version)
harness.exit_with_verdict(not has_resumed, f"the server has {'' if has_resumed else 'not '}resumed within 40 s of the raise")

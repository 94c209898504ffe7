"""The seconds of each operator's and member's command, with 20 members for each file.

The default is the festival's 6,000 files and 120,000 members. The files are small: "publish" and "restart" time their bytes.
"""

import time

from benchmarks.pack_files import require_equal_files, write_pack, write_sparse_file
from benchmarks.workspace import Figures, Member, Workspace

SIZE, FILE_COUNT = 600 * 10**6, 6000
MEMBERS_PER_FILE = 20
ADDRESS, NEW_PATH = "member-7@example.org", "last/new.bin"


def measure(workspace: Workspace) -> Figures:
    figures: Figures = {}

    def time_command(name: str, *arguments: object) -> str:
        start = time.monotonic()
        output = workspace.run_pollen(*arguments)
        figures[name] = time.monotonic() - start
        return output

    def write_member_list(name: str, step: int) -> object:
        rows = (f"member-{index}@example.org,Member {index},{index}\n" for index in range(0, member_count, step))
        path = workspace.directory / name
        path.write_text("Email,Name,Order\n" + "".join(rows))
        return path

    member_count, directory, source = MEMBERS_PER_FILE * workspace.file_count, workspace.operator_directory, workspace.source_directory
    write_pack(source, workspace.size, workspace.file_count)
    time_command("init", "init", directory, "--address", f"127.0.0.1:{workspace.port}", "--budget", "5GB/s")
    member_list = write_member_list("members.csv", 1)
    invitations = time_command("invite_list", "invite", directory, member_list)
    if time_command("invite_list_again", "invite", directory, member_list) != invitations or invitations.count("\n") != member_count + 1:
        raise RuntimeError(f"invite did not print the same {member_count} invitations twice")
    time_command("publish", "publish", directory, source, "--deadline", "36h")
    start = time.monotonic()
    workspace.start_server()
    figures["serve"] = time.monotonic() - start

    time_command("invite_one", "invite", directory, "new@example.org")
    for command in ("lookup", "search", "add-device", "replace", "assist", "revoke"):
        time_command(command, command, directory, ADDRESS)
    time_command("erase", "address", directory, ADDRESS, "--erase")
    time_command("group_tenth", "group", directory, "--name", "jury", "--file", write_member_list("tenth.csv", 10))
    for command in ("status", "apply", "forecast", "release"):
        time_command(command, command, directory)
    write_sparse_file(source / NEW_PATH, 10**6)
    time_command("correction", "publish", directory, source)

    member = Member(workspace)
    member.start_peer()
    figures["download"] = member.wait_for_state("complete")
    time_command("member_status", "status", member.output_directory)
    time_command("files_list", "files", "list", member.output_directory)
    time_command("files_first", "files", "first", member.output_directory, NEW_PATH)
    time_command("files_url", "files", "url", member.output_directory, NEW_PATH)
    time_command("verify", "verify", member.output_directory)
    require_equal_files(source, member.output_directory)
    time_command("takedown", "takedown", directory, NEW_PATH, "--yes")
    return figures

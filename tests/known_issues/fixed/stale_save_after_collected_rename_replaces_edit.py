"""With `min_record_lifetime`, a stale save replaces a colleague's edit once the source of its rename is collected.

Trigger: Ana reads one draft on the mount and one by WebDAV. Ben edits and renames both, and the servers collect the
superseded records. Ana saves her edits of the older copies under the new names.
Expected: Ben's line is in each file or in a conflict copy. With --control the servers collect no records.
"""

from cli_harness import Drive, run_case
from client_support import enable_record_collection, list_file_paths, wait_for_record_collection

ORIGINAL_CONTENT = "".join(f"station {index},12.{index}\n" for index in range(20))
COLLEAGUE_LINE = "station 20,corrected by ben\n"
INTERFACES = ("mount", "webdav")


def check_stale_saves(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    enable_record_collection(drive)
    for interface in INTERFACES:
        ben.save_file(f"job/{interface}-draft.csv", ORIGINAL_CONTENT)
    mount_point = ana.start_mount()
    ana.run_program("cp", mount_point / "job/mount-draft.csv", "edit.csv", check=True)
    assert ana.send_webdav_request("GET", "job/webdav-draft.csv").status == 200

    for interface in INTERFACES:
        ben.save_file(f"job/{interface}-draft.csv", ORIGINAL_CONTENT + COLLEAGUE_LINE)
        ben.run_cli("mv", f"job/{interface}-draft.csv", f"job/{interface}-final.csv", check=True)
    wait_for_record_collection(ben, [f"job/{interface}-draft.csv" for interface in INTERFACES])

    stale_content = "header added by ana\n" + ORIGINAL_CONTENT
    (ana.home / "edit.csv").write_text(stale_content)
    exit_code = ana.run_program("cp", "edit.csv", mount_point / "job/mount-final.csv").returncode
    status = ana.send_webdav_request("PUT", "job/webdav-final.csv", stale_content).status
    edited_paths = [path for path in list_file_paths(ben) if COLLEAGUE_LINE in (ben.read_file(path) or "")]
    is_correct = all(any(interface in path for path in edited_paths) for interface in INTERFACES)
    return is_correct, f"cp exit code {exit_code}, PUT status {status}; files with Ben's line: {edited_paths}"


run_case(check_stale_saves, 'retention = "3s"', timeout_seconds=280)

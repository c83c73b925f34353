"""After a colleague's edit and rename, a stale WebDAV save by DELETE and PUT replaces that edit without a conflict copy.

Expected: Ben's line is in the file or a conflict copy. With --control nothing is renamed. --no-preview omits the second GET.
"""

import sys

from cli_harness import IS_CONTROL, Drive, run_case, wait_until
from client_support import list_file_paths

TEXT = "".join(f"station {index} height {index * 7}\n" for index in range(20))


def check_stale_save(drive: Drive) -> tuple[bool, str]:
    ana, ben, path = drive.ana, drive.ben, "f.txt" if IS_CONTROL else "g.txt"
    ben.save_file("f.txt", TEXT)
    assert ana.send_webdav_request("GET", "f.txt").status == 200
    ben.save_file("f.txt", TEXT.replace("height 35", "by ben"))
    if not IS_CONTROL:
        ben.run_cli("mv", "f.txt", path, check=True)
    wait_until(lambda: ana.run_cli("cat", path).returncode == 0, f"Ana has {path}", 60)
    if "--no-preview" not in sys.argv:
        assert ana.send_webdav_request("GET", path).status == 200
    statuses = [ana.send_webdav_request(*it).status for it in (("DELETE", path), ("PUT", path, TEXT + "by ana\n"))]
    paths = list_file_paths(ben)
    return any("by ben" in ben.read_file(it) for it in paths), f"statuses {statuses}; files {paths}"


run_case(check_stale_save)

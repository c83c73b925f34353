"""rclone downloads a file by the NFD form of its name, in parallel ranges, before and after a save of the same size.
Expected: the second download has the new content, or fails. In the control, rclone uses the NFC form.
--multi-thread-cutoff is lowered from 250M to keep the file small.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import read_text


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ana.configure_rclone()
    name, downloads = "\u00e9" if IS_CONTROL else "e\u0301", []
    for letter in "AB":
        ben.save_file("north/\u00e9", letter * 4_000_000)
        result = ana.run_program("rclone", "copyto", "--multi-thread-cutoff", "1M", f"drive:north/{name}", letter)
        downloads.append((result.returncode, sorted(set(read_text(ana.home / letter) or ""))))
    return downloads[1][0] != 0 or downloads[1][1] == ["B"], f"exit codes and letters of the downloads: {downloads}"


run_case(check_case)

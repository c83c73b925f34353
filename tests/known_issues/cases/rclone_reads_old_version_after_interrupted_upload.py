"""Ana downloads a file with rclone, and interrupts an upload of it with Ctrl-C. Ben then saves a version of the same size.
Expected: her next downloads have ben's content. In the control, there is no upload.
--multi-thread-cutoff is lowered from 250M to keep the file small; `cat --head` needs no option.
"""

import time

from cli_harness import IS_CONTROL, run_case
from client_support import read_text


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ana.configure_rclone()
    ben.save_file("north/f", "A" * 4_000_000)
    ana.run_program("rclone", "copy", "drive:north", "first", check=True)
    if not IS_CONTROL:
        (ana.home / "edit").write_text("C" * 4_000_001)
        ana.run_program("timeout", "-s", "INT", "2", "rclone", "copyto", "--bwlimit", "200k", "edit", "drive:north/f")
    ben.save_file("north/f", "B" * 4_000_000)
    time.sleep(6)
    exit_code = ana.run_program("rclone", "copy", "--multi-thread-cutoff", "1M", "drive:north", "second").returncode
    letters = sorted(set(read_text(ana.home / "second/f") or ""))
    prefix = ana.run_program("rclone", "cat", "--head", "3", "drive:north/f").stdout
    return letters == [
        "B"
    ] and prefix == "BBB", f"copy exited with {exit_code} and wrote {letters}; cat --head printed {prefix!r}"


run_case(check_case)

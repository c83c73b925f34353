"""An `open` for writing with `O_NONBLOCK` fails while `sync` asks the kernel whether the file has a writer.

Trigger: Ana opens a file in that way, as `touch` does, during the kernel lease of that query.
Expected: the `open` succeeds. With --control she omits `O_NONBLOCK`.
"""

import os
import subprocess
from pathlib import Path

from cli_harness import BINARY, IS_CONTROL, require_programs, run_case
from client_support import get_error_name

# The lease otherwise lasts for microseconds.
DELAY_ARGUMENTS = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fcntl", "-e", "inject=fcntl:delay_exit=200ms"]


def check_case(drive):
    require_programs("strace")
    path = drive.ana.home / "north/log"
    path.parent.mkdir()
    path.write_text("first\n")
    arguments = [*DELAY_ARGUMENTS, "-P", path, BINARY, "sync", "--once", "north", "north"]
    process = drive.ana.start_program(*arguments, stdout=subprocess.DEVNULL)
    while process.poll() is None:
        lines = Path("/proc/locks").read_text().splitlines()
        if any("LEASE" in line and f":{path.stat().st_ino} " in line for line in lines):
            flags = os.O_WRONLY | (0 if IS_CONTROL else os.O_NONBLOCK)
            error_name = get_error_name(lambda: os.close(os.open(path, flags)))
            return error_name is None, f"open returned {error_name or 'a descriptor'}"
    return True, "sync took no kernel lease"


run_case(check_case)

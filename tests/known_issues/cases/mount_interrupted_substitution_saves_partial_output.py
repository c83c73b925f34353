"""Ctrl-C during a command substitution in `{ a; x=$(b); } > file` saves the output of `a`, if `bash` is interactive.

Expected: the drive keeps its version. With --control `b` runs as a command of the group.
"""

import os
import pty
import signal
import time

from cli_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana = drive.ana
    ana.save_file("report", "old\n")
    ana.start_mount()
    command = "sleep 9" if IS_CONTROL else "x=$(sleep 9 | cat)"
    process_id, terminal = pty.fork()
    if process_id == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        os.chdir(ana.home)
        script = f"{{ /bin/echo first; touch started; {command}; }} > drive/report; true"
        os.execvp("bash", ["bash", "--norc", "-ic", script])
    wait_until((ana.home / "started").exists, "the group has started")
    time.sleep(1)
    os.write(terminal, b"\x03")
    os.waitpid(process_id, 0)
    content = drive.ben.read_file("report")
    return content == "old\n", f"the drive has {content!r}"


run_case(check_case)

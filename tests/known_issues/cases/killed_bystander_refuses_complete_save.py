"""The termination of a process that has written nothing must not refuse another program's save.

Trigger: an idle process has `notes` open for appending. A program overwrites `notes`, and the idle process gets SIGTERM
before that program's `close`. Expected: `close` saves the content. The control sends the signal after the `close`.
"""

import os
import subprocess

from cli_harness import IS_CONTROL, run_case
from client_support import get_error_name, start_mount


def check_case(drive):
    ana = drive.ana
    mount_point = start_mount(ana)
    ana.save_file("notes", "old\n")
    idle_process = ana.start_program(
        "sh", "-c", "exec 3>> notes; echo ready; exec sleep 60", cwd=mount_point, stdout=subprocess.PIPE
    )
    idle_process.stdout.readline()
    descriptor = os.open(mount_point / "notes", os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, b"complete\n")
    if not IS_CONTROL:
        idle_process.terminate()
        idle_process.wait()
    error_name = get_error_name(os.close, descriptor)
    idle_process.terminate()
    idle_process.wait()
    content = drive.ben.read_file("notes")
    return error_name is None and content == "complete\n", f"close returned {error_name}; the drive has {content!r}"


run_case(check_case)

"""`{ program; ...; } > file` exits with 0 although the drive failed after `program` had closed its output.

Trigger: Ana's peer is killed between the exit of the program and the shell's `close`, whose result a shell ignores.
Expected: the output is saved, or the exit code is not 0. With --control the peer keeps running.
"""

import subprocess

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def check_case(drive):
    ana = drive.ana
    mount_point = start_mount(ana)
    ana.save_file("report", "old\n")
    script = "{ /bin/echo new; echo ready >&2; read line; } > report"
    shell = ana.start_program(
        "bash", "-c", script, cwd=mount_point, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert shell.stderr.readline() == "ready\n"
    if not IS_CONTROL:
        drive.peers[ana.peer_name].kill()
    shell.communicate("\n")
    content = drive.ben.read_file("report")
    return content == "new\n" or shell.returncode != 0, f"exit code {shell.returncode}; the drive has {content!r}"


run_case(check_case)

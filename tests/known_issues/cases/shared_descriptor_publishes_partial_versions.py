"""A redirected shell group must not publish its partial output while the shell has the file open.

Trigger: `{ /bin/echo header; ...; /bin/echo footer; } > report` overwrites a file, and Ben reads it in between.
Expected: Ben reads the old content, and the group saves one version. The control uses the builtin `echo`.
"""

import subprocess

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    mount_point = start_mount(ana)
    ana.save_file("report", "old\n")
    echo = "echo" if IS_CONTROL else "/bin/echo"
    script = f"{{ {echo} header; echo ready >&2; read line; for row in $(seq 50); do {echo} $row; done; }} > report"
    shell = ana.start_program(
        "bash", "-c", script, cwd=mount_point, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert shell.stderr.readline() == "ready\n"
    intermediate_content = ben.read_file("report")
    shell.communicate("\n")
    version_count = len(ben.list_versions("report")) - 1
    return intermediate_content == "old\n" and version_count == 1, (
        f"Ben read {intermediate_content!r} during the group, which saved {version_count} versions"
    )


run_case(check_case)

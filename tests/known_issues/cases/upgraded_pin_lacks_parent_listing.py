"""After the upgrade from 0.1.0, a laptop cannot list the directory above a pin until it has been connected.

Trigger: the laptop of the release's fixture starts without any server, and lists the root.
Expected: the listing has the pinned directory. With --control it lists that directory.
"""

from api_harness import IS_CONTROL
from upgrade_harness import run_case


def check_case(drive):
    drive.start_peer("laptop")
    result = drive.run_cli("laptop", "ls", "--consistency", "offline", "plans" if IS_CONTROL else "/")
    return result.returncode == 0 and result.stdout, f"exit code {result.returncode}: {result.stdout}{result.stderr}"


run_case(check_case, "release-0.1.0.tar.xz")

"""An upload sends its bytes again after an outage of its site and the crashes of both ends of the site's tunnel.

Expected: fewer than 1.3 copies leave the site. Only some runs exceed that.
"""

import os
import subprocess

from case_runner import run_and_exit

ARGUMENTS = "--interface burst --rates 8 --files 24 --sizes 200KB,2MB,200KB,5MB --fault-duration 4s"


def check_case():
    binary = os.environ["MESHDRIVE_BIN"]
    command = [f"{binary}-testbed", "uploads", "--binary", binary, *ARGUMENTS.split()]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    copy_count = float(output.splitlines()[-1].split()[2])
    return copy_count < 1.3, f"{copy_count} copies left the site"


run_and_exit(check_case, lambda: None, 280)

"""Renaming a directory to the path of a removed one leaves a conflict copy of each unchanged file of over 8 MiB.

Trigger: Ana reads two rasters, Ben replaces them, and Ana moves the newest versions, unchanged, to a new directory that she
renames to the old path. She then does the same with `cp -a job new; rm -r job; mv new job`.
Expected: no conflict copy. With --control Ana has not read the first versions.
"""

import time

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount

REPLACEMENTS = {
    "moved": "mkdir new; mv moved/* new; rmdir moved; mv new moved",
    "copied": "cp -a copied next; rm -r copied; mv next copied",
}


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    start_mount(ana)
    start_mount(ben)

    def run_script(user, script):
        user.run_cli("ls", "-r", "--consistency", "latest")
        time.sleep(1.2)
        user.run_program("bash", "-ec", f"cd drive; {script}", check=True)

    copies = {}
    for directory, replacement in REPLACEMENTS.items():
        write_rasters = f"mkdir -p {directory}; for n in a b; do head -c 9M /dev/urandom > {directory}/$n.tif; done"
        run_script(ben, write_rasters)
        if not IS_CONTROL:
            run_script(ana, f"cksum {directory}/*")
        run_script(ben, write_rasters)
        run_script(ana, replacement)
        copies[directory] = [name for name in ben.list_names(directory) if "(version" in name]
    return not any(copies.values()), f"conflict copies: {copies}"


run_case(check_case)

"""A program that has read older content must not overwrite a file that a colleague has emptied since.

Trigger: a program reads `queue`, Ben empties it, and the program writes its edit through `O_RDWR` without reading.
Expected: `ESTALE`. In the control Ben leaves one byte in the file.
"""

import os

from cli_harness import IS_CONTROL, run_case
from client_support import get_error_name, start_mount


def overwrite_file(path, content):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        os.write(descriptor, content)
    finally:
        os.close(descriptor)


def check_case(drive):
    path = start_mount(drive.ana) / "queue"
    drive.ben.save_file("queue", "job 1\n")
    old_content = path.read_bytes()
    drive.ben.save_file("queue", "\n" if IS_CONTROL else "")
    error_name = get_error_name(overwrite_file, path, old_content + b"job 2\n")
    return (
        error_name == "ESTALE",
        f"the overwrite returned {error_name}; the drive has {drive.ben.read_file('queue')!r} and {drive.ben.list_names()}",
    )


run_case(check_case)

"""`mv` of a directory into a volume on the mount deletes a file that a colleague saves meanwhile, without copying it.

Trigger: Ana's `mv` gets `EXDEV`, copies and deletes. It is paused after its first copy, while Ben saves a new file.
Expected: Ben's file is at the old or the new path. With --control she moves with `meshdrive mv`.
"""

import signal
import subprocess

from cli_harness import BINARY, IS_CONTROL, Drive, run_case, wait_until
from client_support import create_volume, list_file_paths

FILE_COUNT = 100


def check_move(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    create_volume(drive, "camp")
    (ana.home / "job").mkdir()
    for index in range(FILE_COUNT):
        (ana.home / "job" / f"{index}.txt").write_text(f"station {index}\n")
    ana.run_cli("put", "-r", "--timeout", "60s", "job", "office/job", check=True)
    mount_point = ana.start_mount()
    if IS_CONTROL:
        arguments = [BINARY, "mv", "--jobs", "1", "office/job", "camp/job"]
    else:
        arguments = ["mv", mount_point / "office/job", mount_point / "camp/job"]
    mover = ana.start_program(*arguments, stdout=subprocess.DEVNULL)
    wait_until(lambda: mover.poll() is not None or ben.list_names("camp/job"), "camp/job has a file", 90)
    mover.send_signal(signal.SIGSTOP)
    ben.save_file("office/job/new.txt", "by ben\n")
    mover.send_signal(signal.SIGCONT)
    exit_code = mover.wait()
    paths = [path for path in list_file_paths(ben) if path.endswith("/new.txt")]
    return bool(paths), f"the move exited with {exit_code}; the paths of new.txt are {paths}"


run_case(check_move, timeout_seconds=280)

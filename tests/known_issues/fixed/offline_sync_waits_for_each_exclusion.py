"""Offline, `sync` waits 10 s at its start for each `--exclude` that is no local directory.

Expected: a pass with 10 exclusions takes about 10 s, and not 110 s. With --control they are local directories.
"""

import signal
import time

from cli_harness import IS_CONTROL, SERVER_NAMES, Drive, run_case, wait_until

NAMES = tuple("abcdefghij")


def check_duration(drive: Drive) -> tuple[bool, str]:
    ana = drive.ana
    for name in (*NAMES, "included"):
        drive.ben.save_file(f"job/{name}/file", "text")
    options = [f"--exclude={name}" for name in NAMES]
    ana.run_cli("sync", "--once", "job", "job", *options, check=True)
    for name in NAMES if IS_CONTROL else ():
        (ana.home / "job" / name).mkdir()
    for name in [*SERVER_NAMES, "ben-laptop", "ana-laptop"]:
        drive.stop_peer(name, signal.SIGKILL)
    drive.start_peer("ana-laptop")
    wait_until(lambda: ana.run_cli("--json", "status").stdout, "the peer answers", 60)
    start_time = time.monotonic()
    result = ana.run_cli("sync", "--once", "job", "job", *options)
    duration = time.monotonic() - start_time
    return (duration < 90, f"the pass exited with {result.returncode} after {duration:.0f} s")


run_case(check_duration, timeout_seconds=280)

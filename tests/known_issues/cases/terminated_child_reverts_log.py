"""The `close` of a live program must save its file after it has terminated a child that shared the descriptor.

Trigger: a script opens an existing `run.log` with "w", writes a header, runs a recorder with that file as its output,
stops it with SIGTERM and closes the file. Then it appends a footer. Expected: the drive has this run's three lines.
The control lets the recorder exit by itself.
"""

import os
import subprocess
import time

from cli_harness import IS_CONTROL, run_case
from client_support import get_error_name, start_mount


def check_case(drive):
    ana = drive.ana
    path = start_mount(ana) / "run.log"
    ana.save_file("run.log", "previous run\n")
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, b"header\n")
    script = f"echo sample; echo ready >&2; exec sleep {0 if IS_CONTROL else 60}"
    recorder = ana.start_program("sh", "-c", script, stdout=descriptor, stderr=subprocess.PIPE)
    recorder.stderr.readline()
    if not IS_CONTROL:
        recorder.terminate()
    recorder.wait()
    error_name = get_error_name(os.close, descriptor)
    time.sleep(0.5)
    with open(path, "a") as log:
        log.write("footer\n")
    content = drive.ben.read_file("run.log")
    return (
        error_name is None and content == "header\nsample\nfooter\n",
        f"close returned {error_name}; the drive has {content!r}",
    )


run_case(check_case)

"""`/dev/fd/N` of an open file on the mount fails with `ESTALE` once a colleague has saved that file.

Trigger: Ana has a file open for reading, and Ben saves a new version. She passes her descriptor as `/dev/stdin`.
Expected: the program reads the version of the descriptor. With --control Ben saves nothing.
"""

from cli_harness import IS_CONTROL, Drive, run_case


def check_reopening(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    ben.save_file("points.csv", "version 1\n")
    with open(ana.start_mount() / "points.csv", "rb") as file:
        if not IS_CONTROL:
            ben.save_file("points.csv", "version 2\n")
        result = ana.run_program("cat", "/dev/stdin", stdin=file, input=None)
    return result.stdout == "version 1\n", f"cat exited with {result.returncode}: {result.stdout + result.stderr!r}"


run_case(check_reopening, timeout_seconds=280)

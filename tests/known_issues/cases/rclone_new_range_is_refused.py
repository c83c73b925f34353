"""A new rclone process cannot read from the offset at which an earlier one stopped in an older version.

Trigger: rclone reads the first half of a file, a colleague saves it, and another rclone asks for the second half.
Expected: it gets that of the new version. With --control the first rclone reads the whole file.
"""

from cli_harness import IS_CONTROL, require_programs, run_case


def check_case(drive):
    require_programs("rclone")
    ana = drive.ana
    ana.configure_rclone()
    ana.save_file("grid", "aaaa")
    ana.run_program("rclone", "cat", "--count", 4 if IS_CONTROL else 2, "drive:grid", check=True)
    drive.ben.save_file("grid", "bbbb")
    result = ana.run_program("rclone", "cat", "--offset", 2, "drive:grid")
    return result.stdout == "bb", f"exit code {result.returncode}; output {result.stdout!r}"


run_case(check_case)

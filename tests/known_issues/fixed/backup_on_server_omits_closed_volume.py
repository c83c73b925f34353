"""`get -r /` on a server must not omit a closed volume and exit with 0.

Expected: the copy has the volume's file, or the command fails. With --control the volume has no access list.
"""

from operator_harness import IS_CONTROL, require_true, run_case


def check_backup(drive):
    drive.start_fleet()
    laptop, server = drive.laptops[0], drive.servers[0]
    access_arguments = [] if IS_CONTROL else ["--access", "ops:write"]
    result = laptop.run_cli("volume", "create", "hr", *access_arguments, "--timeout", "60s")
    require_true(result.returncode == 0, f"volume create failed: {result.stderr}")
    response = laptop.save_file("hr/salaries", b"1")
    require_true(response.is_success, f"the save failed: {response}")
    result = server.run_cli("get", "-r", "--consistency", "latest", "/", "backup")
    has_file = (drive.root / "backup/hr/salaries").exists()
    return has_file or result.returncode != 0, f"exit code {result.returncode}; the copy has the file: {has_file}"


run_case(check_backup)

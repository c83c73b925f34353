"""Users who take turns to read, rotate and write a log are refused, and the unrotated log is then overwritten.

With --control they do not read it.
"""

from cli_harness import IS_CONTROL, run_case


def run_step(drive, user, script):
    """Runs `script`, updates both users' peers, and returns its exit code and standard error."""
    result = user.run_program("sh", "-c", script)
    for reader in (drive.ana, drive.ben):
        reader.list_names()
    return result.returncode, result.stderr


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    run_step(drive, ana, "echo 0 > drive/log")
    read_command = "" if IS_CONTROL else "cat log > /dev/null; "
    steps = enumerate([ben, ana, ben, ana, ben], 1)
    rotation = f"cd drive; {read_command}mv log log.1"
    outputs = [run_step(drive, user, f"{rotation}; echo {number} > log")[1] for number, user in steps]
    names = ben.list_names()
    return not any(outputs) and names == ["log", "log.1"], f"outputs: {outputs}; the drive has {names}"


run_case(check_case)

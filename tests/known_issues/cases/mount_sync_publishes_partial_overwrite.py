"""Another process's `sync FILE` saves the partial overwrite of a program that is killed afterwards.

Trigger: a program truncates `report`, writes a part, and runs `sync` on it before it is killed.
Expected: the drive keeps its version. With --control it runs `true`.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, command = drive.ana, "true" if IS_CONTROL else "sync drive/report"
    ana.save_file("report", "complete")
    ana.start_mount()
    ana.run_program("perl", "-e", f'open F, ">", "drive/report"; syswrite F, "part"; system "{command}"; kill 9, $$')
    content = drive.ben.read_file("report")
    return content == "complete", f"the drive has {content!r}"


run_case(check_case)

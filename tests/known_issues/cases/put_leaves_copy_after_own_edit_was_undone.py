"""`put` compares an edit with the versions before the last `get` again, whenever a save has returned to the fetched content.

Trigger: get; edit and put; undo that edit and put; remove the colleague's line, add one and put.
Expected: no conflict copy of the user's own version. With --control the first edit is not undone.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    first = "".join(f"point {index}\n" for index in range(20))
    second = first.replace("point 5\n", "point 5\ncolleague line here\n")

    def edit_and_put(content):
        (ana.home / "plan.txt").write_text(content)
        return ana.run_cli("put", "plan.txt", "job/plan.txt", check=True).stderr

    edit_and_put(first)
    ben.save_file("job/plan.txt", second)
    ana.run_cli("get", "--consistency", "latest", "job/plan.txt", "plan.txt", check=True)
    edit_and_put(second + "note\n")
    edit_and_put(second + ("other note\n" if IS_CONTROL else ""))
    notice = edit_and_put(first + "point 20\n")
    names = ana.list_names("job")
    return names == ["plan.txt"], f"the drive has {names}; put printed {notice!r}"


run_case(check_case)

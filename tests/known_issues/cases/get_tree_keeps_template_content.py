"""Ana fetches a template, edits it and saves it as a project. She fetches the template again, and then the project.
Expected: the local file has the content of the project. In the control, the template has a new version at the second fetch.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import read_text


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ben.save_file("template/plan", "template")
    ana.run_cli("get", "-r", "template", "work", check=True)
    (ana.home / "work/plan").write_text("project")
    ana.run_cli("put", "-r", "work", "project", check=True)
    ana.run_program("rm", "-r", "work", check=True)
    if IS_CONTROL:
        ben.save_file("template/plan", "template 2")
    ana.run_cli("get", "-r", "template", "work", check=True)
    output = ana.run_cli("get", "-r", "project", "work", check=True).stdout
    local_content = read_text(ana.home / "work/plan")
    ana.run_cli("put", "-r", "work", "project")
    remote_content = ben.read_file("project/plan")
    finding = (
        f"get -r printed {output!r}; work/plan is {local_content!r}; after put -r, project/plan is {remote_content!r}"
    )
    return local_content == remote_content == "project", finding


run_case(check_case)

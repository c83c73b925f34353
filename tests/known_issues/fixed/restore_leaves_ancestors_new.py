"""The restore of a shapefile's version, or of a file by HTTP, still creates the deleted directories above it as new ones.

Trigger: `rm -r` of a directory with mode 700, the restore of one file in it, and then `restore -r` of the directory.
Expected: mode 700, and `restore -r` brings back the rest. With --control `meshdrive restore` restores a plain file.
"""

import json

from api_harness import IS_CONTROL, build_target, run_case


def check_case(drive):
    ana, findings = drive.peers["ana-laptop"], {}
    for directory in ("shapefile", "http"):
        paths = [f"{directory}/roads.{extension}" for extension in ("shp", "shx", "dbf")]
        body = "".join(json.dumps({"path": path, "size": 1}) + "\nx" for path in paths)
        ana.send_request("POST", "/v1/file-sets", body).require_success()
        for name in ("plan", "notes"):
            ana.put_file(f"{directory}/{name}", b"x").require_success()
        ana.send_request("PATCH", build_target("info", directory), None, {"Meshdrive-Mode": "700"}).require_success()
        ana.run_cli("rm", "-r", directory, check=True)
        if IS_CONTROL:
            ana.run_cli("restore", f"{directory}/plan", check=True)
        elif directory == "shapefile":
            ana.run_cli("restore", paths[0], 1, check=True)
        else:
            ana.send_request("POST", build_target("restores", f"{directory}/plan", version=1), b"").require_success()
        result = ana.run_cli("restore", "-r", directory)
        findings[directory] = (oct(ana.get_info(directory).json["mode"]), "notes" in ana.list_names(directory), result.stderr.strip())
    return all(finding[:2] == ("0o700", True) for finding in findings.values()), f"(mode, has notes, error): {findings}"


run_case(check_case)

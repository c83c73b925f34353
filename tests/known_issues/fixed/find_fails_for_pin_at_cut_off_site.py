"""At a cut-off site, `find` fails for a complete pin that is in no home, unless it has `--consistency offline`.

Expected: it exits with 0, as `ls -r` does.
"""

from api_harness import Drive, PeerSpec, build_server_specs, run_case
from home_support import create_home, cut_off_site

LAPTOP = PeerSpec("ana-laptop", "ana", "camp", "laptop")


def check_read(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers[LAPTOP.name]
    create_home(drive, "camp")
    ana.put_file("office/plan", b"plan").require_success()
    ana.run_cli("pin", "office", check=True)
    cut_off_site(drive, "camp")
    result = ana.run_cli("find", "plan", "office")
    return result.returncode == 0 and "office/plan" in result.stdout, str(result)


run_case(check_read, 280, specs=[*build_server_specs(hq=3, lab=3, camp=4), LAPTOP])

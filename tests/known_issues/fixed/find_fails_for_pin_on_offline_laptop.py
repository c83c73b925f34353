"""On a laptop that reaches no server, `find` fails for a complete pin, although `ls -r` lists it.

Expected: both exit with 0.
"""

from api_harness import Drive, run_case, wait_until


def check_search(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    ana.put_file("office/plan", b"plan").require_success()
    ana.run_cli("pin", "office", check=True)
    for server in drive.servers:
        server.kill_process()
    wait_until(lambda: any(it["code"] == "no_quorum" for it in ana.get_status()["problems"]), "Ana is offline", 90)
    listing, search = (ana.run_cli("ls", "-r", "office"), ana.run_cli("find", "plan", "office"))
    finding = f"cut_off is {ana.get_status()['cut_off']}; ls -r: {listing.returncode}; find: {search.returncode} {search.stderr!r}"
    return search.returncode == 0 and "office/plan" in search.stdout, finding


run_case(check_search)

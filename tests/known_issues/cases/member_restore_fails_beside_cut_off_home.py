"""A member overwrites one file and creates another, in a home and outside it. The home's site is then cut off.

`restore --member` fails on both sides, and changes nothing.

Expected: it undoes the overwrite on each side. It keeps the new file, which may have been moved from the other side.
"""

from datetime import datetime, timezone

from api_harness import Drive, PeerSpec, build_server_specs, run_case
from home_support import create_home, cut_off_site

LAPTOPS = [PeerSpec("ana-laptop", "ana", "camp", "laptop"), PeerSpec("ben-laptop", "ben", "hq", "laptop")]


def check_restores(drive: Drive) -> tuple[bool, str]:
    ana, ben = (drive.peers[spec.name] for spec in LAPTOPS)
    create_home(drive, "camp")
    peers = {"office": drive.peers["hq-1"], "camp/job": ana}
    etags = {directory: ana.put_file(f"{directory}/plan", b"old").require_success().json["etag"] for directory in peers}
    start_time = datetime.now(timezone.utc).isoformat()
    for directory, etag in etags.items():
        ben.put_file(f"{directory}/plan", b"damaged", etag).require_success()
        ben.put_file(f"{directory}/new", b"new").require_success()
    cut_off_site(drive, "camp")
    outcomes = []
    for directory, peer in peers.items():
        result = peer.run_cli("restore", "-r", directory, "--member", "ben", "--since", start_time)
        contents = [peer.read_file(f"{directory}/{name}").body for name in ("plan", "new")]
        outcomes.append((contents, result.returncode, result.stdout + result.stderr))
    is_correct = all(outcome[:2] == ([b"old", b"new"], 0) and "keep " in outcome[2] for outcome in outcomes)
    return is_correct, str(outcomes)


run_case(check_restores, 280, specs=build_server_specs(hq=3, lab=3, camp=4) + LAPTOPS)

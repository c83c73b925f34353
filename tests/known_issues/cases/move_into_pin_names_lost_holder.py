"""When a write returns, its content is on 3 peers besides the writer, also for a move.

Trigger: a laptop with download_limit = 1MB/s moves a 16 MiB file over a pinned file, so the reply waits for the download.
After 2 s one holder loses its disk and stays down.
Expected: the reply does not name that holder. With --control the laptop copies the file there, which is no transaction.
"""

import json
import os
import shutil
import time

from api_harness import (
    DEFAULT_SERVERS,
    IS_CONTROL,
    PeerSpec,
    build_target,
    read_response,
    run_case,
)


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    saved = ben.put_file("inbox/scan.las", os.urandom(16 << 20)).require_success().json
    etag = ben.put_file("field/scan.las", b"old").require_success().json["etag"]
    ana.send_request("PUT", "/v1/pins/field").require_success()
    ana.get_info("inbox/scan.las", "local", min_version=1).require_success()
    time.sleep(2)
    if IS_CONTROL:
        target = build_target("restores", "field/scan.las", version=1, file_id=saved["file_id"])
        connection = ana.begin_request("POST", target, b"", {"If-Match": etag})
    else:
        body = json.dumps(
            {"from": "inbox/scan.las", "to": "field/scan.las", "from_etag": saved["etag"], "to_etag": etag}
        )
        connection = ana.begin_request("POST", "/v1/moves", body, {"Content-Type": "application/json"})
    replicas = ben.get_info("field/scan.las", min_version=2).require_success().json["replicas"]
    time.sleep(2)
    victim = drive.peers[replicas[0]]
    victim.kill_process()
    shutil.rmtree(victim.data_directory / "state")
    loss_time, response = time.monotonic(), read_response(connection)
    seconds, replicas = time.monotonic() - loss_time, response.json.get("replicas", [])
    if seconds < 5:
        raise RuntimeError(f"the reply came only {seconds:.1f} s after the loss: {response}")
    return (
        victim.name not in replicas,
        f"{response} came {seconds:.0f} s after {victim.name} lost its disk, with replicas {replicas}",
    )


LAPTOPS = [PeerSpec("ana-laptop", "ana", "field", "laptop"), PeerSpec("ben-laptop", "ben", "kiruna", "laptop")]
run_case(check_case, specs=DEFAULT_SERVERS + LAPTOPS, peer_settings={"ana-laptop": "download_limit = 1000000"})

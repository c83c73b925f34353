"""A connected laptop's first read of a 4-byte file succeeds on a link of 50 to 100 KB/s.

Trigger: 300 saves by rename from different temporary names, in a directory with 2,000 other files.
Expected: each laptop reads the file in one of two attempts. With --control the saves are overwrites.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import DEFAULT_SERVERS, IS_CONTROL, PeerSpec, run_case

SAVE_COUNT, FILE_COUNT = 300, 2000
RATES_BY_LAPTOP = {f"laptop-{rate}": rate for rate in (50, 60, 80, 100)}


def check_case(drive):
    writer, etag = drive.peers["perth-1"], None
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: writer.put_file(f"job/{index}.csv", b"rows").require_success(), range(FILE_COUNT)))
    for index in range(SAVE_COUNT):
        if IS_CONTROL:
            response = writer.put_file("job/plan.qgs", b"%4d" % index, etag)
        else:
            source = writer.put_file(f"job/.tmp{index}", b"%4d" % index).require_success().json
            body = {"from": source["path"], "to": "job/plan.qgs", "from_etag": source["etag"], "to_etag": etag}
            response = writer.send_request("POST", "/v1/moves", json.dumps(body))
        etag = response.require_success().json["etag"]
    time.sleep(3)

    def read_twice(name):
        return [drive.peers[name].send_request("GET", "/v1/files/job/plan.qgs", timeout_seconds=90).status for _ in range(2)]

    with ThreadPoolExecutor(len(RATES_BY_LAPTOP)) as pool:
        results = dict(zip(RATES_BY_LAPTOP, pool.map(read_twice, RATES_BY_LAPTOP)))
    return all(200 in statuses for statuses in results.values()), f"statuses: {results}"


run_case(
    check_case,
    specs=DEFAULT_SERVERS + [PeerSpec(name, name, "perth", "laptop") for name in RATES_BY_LAPTOP],
    peer_settings={name: f'download_limit = "{rate}KB/s"' for name, rate in RATES_BY_LAPTOP.items()},
)

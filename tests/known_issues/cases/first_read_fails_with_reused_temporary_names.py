"""A connected laptop's first read of a 4-byte file fails with 503 on a link of 60 to 67 KB/s.

Trigger: 360 saves by rename from 120 temporary names, each used three times.
Expected: each of 16 laptops reads the file. With --control the saves are overwrites.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import DEFAULT_SERVERS, IS_CONTROL, PeerSpec, run_case

SAVE_COUNT, NAME_COUNT = 360, 120
RATES_BY_LAPTOP = {f"laptop-{index}": 60 + index // 2 for index in range(16)}


def check_case(drive):
    writer, etag = drive.peers["perth-1"], None
    for index in range(SAVE_COUNT):
        if IS_CONTROL:
            response = writer.put_file("j/plan", b"%4d" % index, etag)
        else:
            source = writer.put_file(f"j/.tmp{index % NAME_COUNT}", b"%4d" % index).require_success().json
            body = {"from": source["path"], "to": "j/plan", "from_etag": source["etag"], "to_etag": etag}
            response = writer.send_request("POST", "/v1/moves", json.dumps(body))
        etag = response.require_success().json["etag"]
    time.sleep(3)

    def measure_read(name):
        start_time = time.monotonic()
        status = drive.peers[name].send_request("GET", "/v1/files/j/plan", timeout_seconds=90).status
        return status, round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(len(RATES_BY_LAPTOP)) as pool:
        results = list(pool.map(measure_read, RATES_BY_LAPTOP))
    failure_count = sum(status != 200 for status, _ in results)
    return failure_count == 0, f"{failure_count} reads failed; (status, seconds): {results}"


run_case(
    check_case,
    specs=DEFAULT_SERVERS + [PeerSpec(name, name, "perth", "laptop") for name in RATES_BY_LAPTOP],
    peer_settings={name: f'download_limit = "{rate}KB/s"' for name, rate in RATES_BY_LAPTOP.items()},
)

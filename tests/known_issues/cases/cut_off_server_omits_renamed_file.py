"""A server that is cut off answers a `local` listing with 200 and omits a file that has only ever been renamed within that directory.

Trigger: in each directory, two files are renamed among four names, while two servers lose some links and then all.
Expected: each successful listing has at least two entries. With --control the renames stop 2 s before the links fail.
It is a random search of at most 150 s, so a pass does not prove the absence of the bug.
"""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import IS_CONTROL, build_target, drop_packets, run_case

DIRECTORY_COUNT, NAMES, SEARCH_SECONDS = 60, "abcd", 60 if IS_CONTROL else 150


def check_case(drive):
    writer, readers = drive.peers["perth-1"], [drive.peers["calama-2"], drive.peers["kiruna-2"]]
    is_renaming, errors = threading.Event(), []

    def rename_files(directory):
        files = {name: writer.put_file(f"{directory}/{name}", name.encode()).require_success().json["etag"] for name in NAMES[:2]}
        while is_renaming.wait():
            source, destination = random.choice(list(files)), random.choice([name for name in NAMES if name not in files])
            body = json.dumps({"from": f"{directory}/{source}", "to": f"{directory}/{destination}", "from_etag": files.pop(source)})
            headers = {"Idempotency-Key": str(random.getrandbits(64))}
            while (response := writer.send_request("POST", "/v1/moves", body, headers)).status in (503, 504):
                pass
            if not response.is_success:
                return errors.append(str(response))
            files[destination] = response.json["etag"]
            time.sleep(random.random() * 0.03)

    def find_omission(reader, directory):
        for _ in range(2):
            response = reader.send_request("GET", build_target("dirs", directory, timeout_ms=1000))
            if not response.is_success or len(response.json["entries"]) >= 2:
                return None
        return f"{reader.name} lists {[entry['name'] for entry in response.json['entries']]} in {directory}"

    directories = [f"job-{index}" for index in range(DIRECTORY_COUNT)]
    for directory in directories:
        threading.Thread(target=rename_files, args=(directory,), daemon=True).start()
    time.sleep(3)
    listings = list(zip(*[(reader, directory) for reader in readers for directory in directories]))
    other_servers, deadline, round_count = [peer for peer in drive.servers if peer not in readers], time.monotonic() + SEARCH_SECONDS, 0
    with ThreadPoolExecutor(2 * DIRECTORY_COUNT) as pool:
        while time.monotonic() < deadline:
            round_count += 1
            list(pool.map(find_omission, *listings))
            is_renaming.set()
            time.sleep(0.3)
            if IS_CONTROL:
                is_renaming.clear()
                time.sleep(2)
            drop_packets([(reader, peer) for reader in readers for peer in random.sample(other_servers, random.randint(1, 3))])
            time.sleep(random.random())
            drop_packets([(reader, peer) for reader in readers for peer in drive.peers.values() if peer is not reader])
            is_renaming.clear()
            time.sleep(0.5)
            omissions = list(filter(None, pool.map(find_omission, *listings)))
            if errors:
                raise RuntimeError(f"a rename failed: {errors[0]}")
            if omissions:
                return False, f"round {round_count}: {omissions}; each directory has always had two files"
            drop_packets([])
            time.sleep(3)
    return True, f"no omission in {round_count} rounds"


run_case(check_case)

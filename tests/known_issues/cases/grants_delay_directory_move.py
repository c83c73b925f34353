"""A directory move is delayed, or fails, while colleagues save files into new subdirectories of that directory.

No client writes to either name of the move. Expected: no move fails, and the median one lasts for at most
3 saves of each writer. With --control each writer stays in one subdirectory.
"""

import itertools
import json
import statistics
import threading
import time

from api_harness import IS_CONTROL, run_case

WRITER_COUNT = 8


def check_moves(drive):
    mover, writers = (
        drive.peers["ana-laptop"],
        list(drive.peers.values())[::-1][:WRITER_COUNT],
    )
    counter, results, failures, deadline = (
        itertools.count(),
        [],
        [],
        time.monotonic() + 35,
    )
    while len(results) < 12 and time.monotonic() < deadline:
        name, stop, saves = f"job{len(results)}", threading.Event(), []
        etag = (
            mover.send_request("PUT", f"/v1/dirs/{name}").require_success().json["etag"]
        )

        def run_writer(peer, name=name, stop=stop, saves=saves):
            while not stop.is_set():
                index = next(counter)
                saves.append(
                    peer.put_file(
                        f"{name}/{peer.name if IS_CONTROL else index}/file{index}", b"x"
                    )
                )

        threads = [
            threading.Thread(target=run_writer, args=(peer,), daemon=True)
            for peer in writers
        ]
        for thread in threads:
            thread.start()
        while len(saves) < 2 * WRITER_COUNT:
            time.sleep(0.01)
        start_time, start_count = time.monotonic(), len(saves)
        body = json.dumps({"from": name, "to": f"{name}-old", "from_etag": etag})
        response = mover.send_request(
            "POST", "/v1/moves", body, {"Content-Type": "application/json"}
        )
        results.append(
            (len(saves) - start_count, round(time.monotonic() - start_time, 1))
        )
        failures += [] if response.is_success else [str(response)]
        stop.set()
        for thread in threads:
            thread.join()
    median = statistics.median(save_count for save_count, _ in results)
    return (
        not failures and median <= 3 * WRITER_COUNT,
        f"median {median}; (saves, seconds) of each move: {results}; {failures}",
    )


run_case(check_moves, 100)

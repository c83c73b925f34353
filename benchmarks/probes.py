"""Times single saves and reads on the fleet of `meshdrive-testbed scenario run`."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/known_issues/fixtures"))
from api_harness import Response, UnixConnection, read_response  # noqa: E402


def send_request(peer: str, method: str, target: str, body: bytes | None = None) -> Response:
    connection = UnixConnection(Path(os.environ["MESHDRIVE_CLUSTER_DIR"], peer, "api.sock"), 60)
    connection.request(method, target, body)
    return read_response(connection)


def measure_probe(writer: str, reader: str, path: str, byte_count: int, start_time: float) -> float:
    """Returns the ms from `start_time` until `reader` has the saved bytes, or infinity after a failure."""
    content = os.urandom(byte_count)
    time.sleep(max(0, start_time - time.monotonic()))
    is_saved = send_request(writer, "PUT", f"/v1/files/{path}", content).is_success
    is_read = is_saved and send_request(reader, "GET", f"/v1/files/{path}?min_version=1").body == content
    return (time.monotonic() - start_time) * 1000 if is_read else float("inf")


def get_percentile(sorted_durations: list[float], percent: int) -> float:
    return sorted_durations[len(sorted_durations) * percent // 100]

"""A server's disk becomes full while it copies replicas, so other servers make the copies. The disk gets space again, and a client reads the
first bytes of those files through this server. Other files are then saved and deleted.

Expected: the server frees the deleted files.
"""

from failed_copy_steps import FLEET_SETTINGS, KEPT_BYTES, delete_files_after_failed_copy, delete_versions
from replica_support import get_retained_bytes
from storage_harness import MIB, run_check, wait_until


def list_retained_bytes(fleet):
    return [get_retained_bytes(server) for server in fleet.servers]


def check_collection(fleet):
    kept_versions = delete_files_after_failed_copy(fleet)
    # Rebalancing may move the kept files, but no server has more than one copy of each.
    max_bytes = KEPT_BYTES + MIB
    if wait_until(lambda: max(list_retained_bytes(fleet)) < max_bytes, 90) is None:
        return False, f"the servers retain {list_retained_bytes(fleet)} bytes, expected each below {max_bytes}"
    # Without the kept files, the sum shows a partial leak too.
    delete_versions(fleet.laptops[0], kept_versions)
    is_freed = wait_until(lambda: sum(list_retained_bytes(fleet)) < MIB, 90) is not None
    return is_freed, f"without any file, the servers retain {list_retained_bytes(fleet)} bytes"


run_check(check_collection, 6, 1, FLEET_SETTINGS)

"""A server's disk becomes full while it copies replicas, so other servers make the copies. The disk gets space again, and a client reads the
first bytes of those files through this server. Other files are then saved and deleted.

Expected: the server frees the deleted files.
"""

from failed_copy_steps import FLEET_SETTINGS, KEPT_BYTES, delete_files_after_failed_copy
from replica_support import get_retained_bytes
from storage_harness import MIB, run_check, wait_until


def check_collection(fleet):
    delete_files_after_failed_copy(fleet)
    # Rebalancing may move the kept files, but no server has more than one copy of each.
    max_bytes = KEPT_BYTES + MIB
    is_freed = wait_until(lambda: max(map(get_retained_bytes, fleet.servers)) < max_bytes, 90) is not None
    return is_freed, f"the servers retain {list(map(get_retained_bytes, fleet.servers))} bytes, expected each below {max_bytes}"


run_check(check_collection, 6, 1, FLEET_SETTINGS)

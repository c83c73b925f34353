"""After a repair with a full disk, six idle servers with eight files keep up to a quarter more than 3 copies.

Expected: after 20 times `repair_delay`, they retain 3 copies and at most 7 MiB more.
"""

import time

from failed_copy_steps import FLEET_SETTINGS, KEPT_BYTES, delete_files_after_failed_copy
from replica_support import get_retained_bytes
from storage_harness import MIB, run_check


def check_surplus(fleet):
    delete_files_after_failed_copy(fleet)
    time.sleep(60)
    retained_bytes, max_bytes = sum(map(get_retained_bytes, fleet.servers)), 3 * KEPT_BYTES + 7 * MIB
    return retained_bytes < max_bytes, f"the servers retain {retained_bytes:.0f} bytes, expected fewer than {max_bytes}"


run_check(check_surplus, 6, 1, FLEET_SETTINGS)

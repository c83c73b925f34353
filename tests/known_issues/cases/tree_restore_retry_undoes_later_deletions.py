"""The keyed retry of a tree restore that failed in part brings back files that were deleted or renamed in between.

Trigger: Ana's restore fails for a leased file. Ben renames one file and deletes a restored one, and Ana repeats the call.
Expected: the retry restores only the leased file. With --control the first call succeeds whole.
"""

import time

from api_harness import IS_CONTROL, build_target, run_case


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    for name in ("draft", "leased", "withdrawn"):
        saved = ben.put_file(f"job/{name}", b"1").require_success().json
    seconds, nanoseconds = divmod(saved["saved_ns"], 10**9)
    past_time = time.strftime(f"%Y-%m-%dT%H:%M:%S.{nanoseconds:09}Z", time.gmtime(seconds))
    ben.append_file("job/leased", b"2").require_success()
    ben.delete_file("job/withdrawn").require_success()
    lease_target = build_target("leases", "job/other" if IS_CONTROL else "job/leased")
    epoch = ben.send_request("POST", lease_target).require_success().json["lease_epoch"]
    request = ("POST", build_target("trees", "job", at=past_time), None, {"Idempotency-Key": "key"})
    ana.send_request(*request).require_success()
    ben.move_entry("job/draft", "job/final").require_success()
    ben.delete_file("job/withdrawn").require_success()
    ben.send_request("DELETE", lease_target, None, {"Meshdrive-Lease-Epoch": str(epoch)})
    ana.send_request(*request).require_success()
    names = ana.list_names("job")
    return names == ["final", "leased"], f"job has {names}"


run_case(check_case)

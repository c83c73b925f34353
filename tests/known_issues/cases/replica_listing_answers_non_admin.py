"""`GET /v1/replicas`, which docs/design/api-semantics.md reserves for admins, answers any member.

Trigger: Ana, who is no admin, requests it on her laptop.
Expected: 403. With --control she requests a removal, which is also reserved for admins.
"""

from api_harness import IS_CONTROL, Drive, run_case


def check_refusal(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    ana.put_file("job/plan", b"plan").require_success()
    method, target = ("DELETE", "/v1/members/ben") if IS_CONTROL else ("GET", "/v1/replicas/job")
    response = ana.send_request(method, target)
    return response.status == 403, f"{method} {target} returns {response}"


run_case(check_refusal)

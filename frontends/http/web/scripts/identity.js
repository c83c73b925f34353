/** The peer's status and its role, which the header shows. */

/** @import { MemberList, Status } from "#schemas" */
import { callApi } from "#scripts/api.js";
import { getElement, setText } from "#scripts/dom.js";

/** A peer that is paused keeps its connections open, and must not stay "Ready". */
const STATUS_TIMEOUT_MS = 20_000;

/** @type {Status | null} */
export let status = null;
/** @type {MemberList["members"]} */
export let members = [];
/** @type {"full" | "files" | undefined} What the token permits. */
let access;

export function isAdmin() {
  return status?.role === "admin" && hasFullAccess();
}

export function hasFullAccess() {
  return access === "full";
}

export function canWrite() {
  return status?.role === "writer" || status?.role === "admin";
}

/** @param {AbortSignal} [signal] */
export async function refreshIdentity(signal) {
  /** @type {Status} */
  const newStatus = await callApi("GET", "/v1/status", { signal, timeoutMs: STATUS_TIMEOUT_MS });
  if (newStatus.roster_version !== status?.roster_version) {
    members = /** @type {MemberList} */ (await callApi("GET", "/v1/members", { signal })).members;
  }
  access = await callApi("GET", "/web/access", { signal });
  status = newStatus;
  const { drive, member, peer, site, ready, problems, mass_changes = [], volumes = [] } = status;
  document.title = `${drive} – meshdrive`;
  setText("identity", `${drive}: ${member} on ${peer} at ${site}${canWrite() ? "" : " (read only)"}`);
  const homePaths = volumes.filter((volume) => volume.site && volume.available).map((volume) => volume.path);
  const [className, textContent] = !ready
    ? homePaths.length > 0
      ? ["warning", `Ready only in ${homePaths.length > 2 ? `${homePaths.length} volumes` : homePaths.join(" and ")}`]
      : ["bad", "Not ready"]
    : problems.length + mass_changes.length > 0
      ? ["warning", "Needs attention"]
      : ["good", "Ready"];
  Object.assign(getElement("readiness"), { className: `badge ${className}`, textContent, hidden: false });
}

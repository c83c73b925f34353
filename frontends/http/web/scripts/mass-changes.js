/** The notices that tell an admin of a peer which has changed many files. */

/** @import { MassChange, Status } from "#schemas" */
import { callApi } from "#scripts/api.js";
import { createElement, renderList } from "#scripts/dom.js";
import { formatCount, formatTime } from "#scripts/format.js";
import { isAdmin, refreshIdentity } from "#scripts/identity.js";
import { createButton } from "#scripts/messages.js";
import { restoreMemberChanges } from "#scripts/operations.js";
import { createLink, requestRefresh } from "#scripts/routes.js";

/** @param {Status} status */
export function renderMassChanges({ mass_changes = [] }) {
  renderList("mass-changes", mass_changes, renderMassChange);
}

/** @param {string} peer */
async function dismissMassChanges(peer) {
  await callApi("DELETE", `/v1/peers/${encodeURIComponent(peer)}/mass-changes`);
  await refreshIdentity();
  requestRefresh();
}

/** @param {MassChange} change */
function renderMassChange(change) {
  const { member, peer, since, common_path, command } = change;
  const counts = `${formatCount(change.overwrite_count, "overwrite")}, ${formatCount(change.rename_count, "rename")} and ${formatCount(change.deletion_count, "deletion")}`;
  const paths = change.paths.map((path) => `/${path}`);
  paths.push(...change.unreadable_volumes.map((name) => `/${name} (no access)`));
  paths.push(...(change.has_other_paths ? ["directories that this peer cannot read"] : []));
  const summary = `${member} has made ${counts} on ${peer}, the last at ${formatTime(change.last_change_ns)}, in ${paths.join(", ")}`;
  return createElement(
    "div",
    "notice warning",
    createElement("strong", "", summary),
    ...change.grant_commands.map((grant) =>
      createElement("p", "", "Undoing it needs access, on your laptop: ", createElement("code", "", grant)),
    ),
    createElement("p", "", `If it is ransomware or a mistake, stop ${peer} and undo it here, or with:`),
    createElement("code", "", command),
    createElement(
      "p",
      "toolbar",
      createLink("Show changes", { view: "changes", path: common_path, member, since }),
      createButton("Undo these changes", () => restoreMemberChanges(common_path, member, since)),
      isAdmin() ? createButton("End this report", () => dismissMassChanges(peer)) : "",
    ),
  );
}

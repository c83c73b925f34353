/** The view of the conflict copies below a directory. */

/** @import { ConflictList } from "#schemas" */
/** @import { Route } from "#scripts/routes.js" */
import { queryTree } from "#scripts/api.js";
import { createElement, renderList, setText } from "#scripts/dom.js";
import { downloadFile } from "#scripts/downloads.js";
import { formatCount, formatTime } from "#scripts/format.js";
import { openHistory } from "#scripts/history.js";
import { canWrite } from "#scripts/identity.js";
import { createButton } from "#scripts/messages.js";
import { deleteCopy } from "#scripts/operations.js";
import { renderBreadcrumbs } from "#scripts/routes.js";

/**
 * @param {Route} route
 * @param {AbortSignal} signal
 */
export async function refreshConflicts(route, signal) {
  renderBreadcrumbs("conflict-breadcrumbs", route);
  /** @type {ConflictList & {omission: string}} */
  let reply;
  try {
    reply = await queryTree("/v1/conflicts", route.path, {}, signal);
  } catch (error) {
    if (!signal.aborted) {
      setText("conflict-count", "The current conflicts are unknown.");
    }
    throw error;
  }
  const { conflicts, truncated, omission } = reply;
  renderList("conflict-rows", conflicts, renderConflict, (conflict) => conflict.path);
  const count = [formatCount(conflicts.length, "open conflict"), omission].filter(Boolean).join(", ");
  setText("conflict-count", truncated ? `The first ${count}. Choose a directory to see others.` : count);
}

/** @param {ConflictList["conflicts"][number]} conflict */
function renderConflict({ path, original_path, member, other_member, saved_ns, etag }) {
  return createElement(
    "tr",
    "",
    createElement("td", "name primary-cell", path),
    createElement(
      "td",
      "name",
      `${member}'s content, beside ${other_member ? `${other_member}'s in ` : ""}${original_path}`,
    ),
    createElement("td", "", formatTime(saved_ns)),
    createElement(
      "td",
      "actions",
      createButton("Download", () => downloadFile(path, "")),
      createButton("History", () => openHistory(original_path)),
      canWrite() && etag ? createButton("Delete", () => deleteCopy(path, etag)) : "",
    ),
  );
}

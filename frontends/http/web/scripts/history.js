/** The dialog with the versions of one file, newest first and across its moves. */

/** @import { HistoryPage, VersionInfo } from "#schemas" */
import { buildUrl, callApi, copyVersion, hasCode } from "#scripts/api.js";
import { createBadge, createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { downloadVersion } from "#scripts/downloads.js";
import { describeError, formatSize, formatTime } from "#scripts/format.js";
import { canWrite } from "#scripts/identity.js";
import { connectButton, createButton, showMessage } from "#scripts/messages.js";
import { restoreShapefile } from "#scripts/operations.js";
import { foldPath } from "#scripts/paths.js";
import { requestRefresh } from "#scripts/routes.js";

const PAGE_LENGTH = 100;

/**
 * @param {string} path
 * @param {"local" | "latest"} consistency
 */
export async function openHistory(path, consistency = "local") {
  /** @type {VersionInfo[]} */
  const versions = [];
  /** @param {string | null} [cursor] */
  const loadPage = async (cursor) => {
    const query = { cursor, consistency, limit: PAGE_LENGTH, newest_first: true, moves: "follow" };
    /** @type {HistoryPage} */
    const page = await callApi("GET", buildUrl("/v1/history", path, query));
    versions.push(...page.versions);
    const newest = versions.find((info) => foldPath(info.path) === foldPath(path));
    const baseEtag = newest?.deleted ? undefined : newest?.etag;
    setText("history-title", `History of ${path}`);
    renderList(
      "versions",
      versions.map((info) => ({ path, info, baseEtag })),
      renderVersion,
      (row) => row.info.etag,
    );
    const button = connectButton(getElement("more-versions"), () => loadPage(page.next_cursor));
    button.hidden = !page.next_cursor;
  };
  await loadPage();
  getElement("history", HTMLDialogElement).showModal();
}

/** @param {VersionInfo} info */
export function describeChange({ moved_from, moved_to, deleted, kind, version, size }) {
  if (moved_from || moved_to) {
    return moved_from ? `Moved from ${moved_from}` : `Moved to ${moved_to}`;
  }
  return deleted ? "Deleted" : `${version === 1 ? "Created" : "Saved"}, ${kind === "file" ? formatSize(size) : kind}`;
}

/** @param {{path: string, info: VersionInfo, baseEtag: string | undefined}} row */
function renderVersion({ path, info, baseEtag }) {
  const actionCell = createElement("td", "actions");
  const changeCell = createElement("td", "name", describeChange(info));
  if (foldPath(info.path) !== foldPath(path)) {
    changeCell.append(createBadge("muted", `as ${info.path}`));
  }
  if (!info.deleted && info.kind === "file") {
    if (info.etag === baseEtag) {
      actionCell.append(createBadge("good", "current"));
    } else if (canWrite()) {
      actionCell.append(createButton("Restore", () => restoreVersion(path, info, baseEtag)));
    }
    actionCell.append(createButton("Download", () => downloadVersion(path, info, false)));
  }
  return createElement(
    "tr",
    "",
    createElement("td", "number", String(info.version)),
    changeCell,
    createElement("td", "name", formatTime(info.saved_ns)),
    createElement("td", "name", `${info.member} on ${info.peer}`),
    actionCell,
  );
}

/**
 * @param {string} path
 * @param {VersionInfo} info
 * @param {string | undefined} baseEtag The newest version in the list. A later one is not replaced unseen.
 */
async function restoreVersion(path, info, baseEtag) {
  try {
    const { version, file_id } = info;
    const parts = await restoreShapefile(path, { version, file_id }, baseEtag);
    const saved = parts?.[0] ?? (await copyVersion(info, path, baseEtag));
    await openHistory(path);
    showMessage(
      "good",
      `Restored version ${info.version} as version ${saved.version}${parts ? ", with the other parts of the shapefile" : ""}.`,
    );
  } catch (error) {
    if (!hasCode(error, "stale_version", "precondition_required")) {
      throw error;
    }
    await openHistory(path, "latest");
    showMessage(
      "warning",
      `Not restored: ${describeError(error)}. The list now shows it. Restore again to replace it.`,
    );
  }
  requestRefresh();
}

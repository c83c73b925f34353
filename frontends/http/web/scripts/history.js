/** The dialog with the versions of one file, newest first and across its moves. */

/** @import { HistoryPage, VersionInfo } from "#schemas" */
/** @import { Query } from "#scripts/api.js" */
import { buildUrl, callApi, copyVersion, createWriteHeaders, findDeletion, hasCode } from "#scripts/api.js";
import { locateDirectory } from "#scripts/directories.js";
import { createBadge, createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { downloadVersion } from "#scripts/downloads.js";
import { describeDeletion, formatSize, formatTime } from "#scripts/format.js";
import { canWrite } from "#scripts/identity.js";
import { askQuestion, connectButton, createButton, showMessage } from "#scripts/messages.js";
import { describeRefusedRestore, listPartEtags, restoreShapefile } from "#scripts/operations.js";
import { foldPath, getName, getParent, joinPath } from "#scripts/paths.js";
import { requestRefresh } from "#scripts/routes.js";

const PAGE_LENGTH = 100;

/**
 * What the dialog shows. `base` is the newest version at the user's last action. A later one is not replaced unseen.
 * `partEtags` has the same purpose for the parts of a shapefile.
 *
 * @type {{path: string, versions: VersionInfo[], nextCursor?: string | null, base?: VersionInfo, partEtags: string[]}}
 */
let shown = { path: "", versions: [], partEtags: [] };

/**
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} [signal]
 * @returns {Promise<HistoryPage>}
 */
function loadPage(path, query, signal) {
  const url = buildUrl("/v1/history", path, { ...query, limit: PAGE_LENGTH, newest_first: true, moves: "follow" });
  return callApi("GET", url, { signal });
}

function findNewestVersion() {
  return shown.versions.find((info) => foldPath(info.path) === foldPath(shown.path));
}

function renderHistory() {
  const history = shown;
  const { path, versions, nextCursor } = history;
  const currentEtag = findNewestVersion()?.etag;
  setText("history-title", `History of ${path}`);
  const rows = versions.map((info) => ({ path, info, isCurrent: info.etag === currentEtag }));
  renderList("versions", rows, renderVersion, (row) => row.info.etag);
  const loadEarlierVersions = async () => {
    const page = await loadPage(path, { cursor: nextCursor });
    Object.assign(history, { versions: [...history.versions, ...page.versions], nextCursor: page.next_cursor });
    renderHistory();
  };
  connectButton(getElement("more-versions"), loadEarlierVersions).hidden = !nextCursor;
}

/**
 * @param {string} path
 * @param {"local" | "latest"} consistency
 */
export async function openHistory(path, consistency = "local") {
  const partEtags = await listPartEtags(path, consistency);
  const { versions, next_cursor } = await loadPage(path, { consistency });
  shown = { path, versions, nextCursor: next_cursor, partEtags };
  shown.base = findNewestVersion();
  renderHistory();
  getElement("history", HTMLDialogElement).showModal();
}

/**
 * Adds the versions that were saved since the dialog opened.
 *
 * @param {AbortSignal} signal
 */
export async function refreshHistory(signal) {
  const history = shown;
  if (getElement("history", HTMLDialogElement).open) {
    const { versions, next_cursor } = await loadPage(history.path, {}, signal);
    const knownIndex = versions.findIndex(({ etag }) => etag === history.versions[0]?.etag);
    const isContinuous = knownIndex >= 0;
    history.versions = isContinuous ? [...versions.slice(0, knownIndex), ...history.versions] : versions;
    history.nextCursor = isContinuous ? history.nextCursor : next_cursor;
    renderHistory();
  }
}

/** @param {VersionInfo} info */
export function describeChange({ moved_from, moved_to, deleted, kind, version, size }) {
  if (moved_from || moved_to) {
    return moved_from ? `Moved from ${moved_from}` : `Moved to ${moved_to}`;
  }
  return deleted ? "Deleted" : `${version === 1 ? "Created" : "Saved"}, ${kind === "file" ? formatSize(size) : kind}`;
}

/** @param {{path: string, info: VersionInfo, isCurrent: boolean}} row */
function renderVersion({ path, info, isCurrent }) {
  const actionCell = createElement("td", "actions");
  const changeCell = createElement("td", "name primary-cell", describeChange(info));
  if (foldPath(info.path) !== foldPath(path)) {
    changeCell.append(createBadge("muted", `as ${info.path}`));
  }
  if (info.replaced_member && info.replaced_member !== info.member) {
    const className = info.base === "doubtful" ? "warning" : "muted";
    changeCell.append(createBadge(className, `replaced ${info.replaced_member}'s version, base ${info.base}`));
  }
  if (!info.deleted && info.kind === "file") {
    if (isCurrent) {
      actionCell.append(createBadge("good", "current"));
    } else if (canWrite()) {
      actionCell.append(createButton("Restore", () => restoreVersion(path, info, shown)));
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
 * Returns whether to restore at `path`. It asks first if that creates a renamed name or a deleted directory again.
 *
 * @param {string} path
 * @param {VersionInfo | undefined} base
 */
async function confirmPath(path, base) {
  const parent = getParent(path);
  const location = parent && base ? await locateDirectory(base.file_id.slice(0, base.file_id.length / 2)) : parent;
  if (location !== null && foldPath(location) !== foldPath(parent)) {
    await openHistory(joinPath(location, getName(path)), "latest");
    showMessage("warning", `Not restored: ${parent} was renamed to ${location}. The list now shows the file there.`);
    return false;
  }
  const deletion = await findDeletion(path);
  const text = deletion?.moved_to ? describeDeletion(deletion) : location === null && `${parent} was deleted`;
  return (
    !text || (await askQuestion({ title: `Create ${path} again?`, text: `${text}.`, label: "Create again" })) !== null
  );
}

/**
 * @param {string} path
 * @param {VersionInfo} info
 * @param {typeof shown} history
 */
async function restoreVersion(path, info, { base, partEtags }) {
  if (!(await confirmPath(path, base))) {
    return;
  }
  try {
    const { version, file_id } = info;
    const baseEtag = base?.deleted ? undefined : base?.etag;
    const parts = await restoreShapefile(path, { version, file_id }, partEtags);
    const saved = parts?.[0] ?? (await copyVersion(info, path, createWriteHeaders(baseEtag)));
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
      `${describeRefusedRestore(path, error)} The history now has it. Restore again to replace it.`,
    );
  }
  requestRefresh();
}

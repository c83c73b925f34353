/** What is kept on this machine: pins and synchronized directories. */

/** @import { PinList, PinStatus, SyncFile, SyncStatus } from "#schemas" */
import { buildUrl, callApi } from "#scripts/api.js";
import { createElement, getElement, renderList } from "#scripts/dom.js";
import { formatSize } from "#scripts/format.js";
import { createButton } from "#scripts/messages.js";
import { foldPath, getParent, isInTree } from "#scripts/paths.js";
import { createLink, requestRefresh } from "#scripts/routes.js";

/** @typedef {[className: string, text: string, title?: string]} Badge */

/** @type {PinStatus[]} */
let pins = [];
/** @type {SyncStatus[]} */
let syncs = [];
/** @type {Map<string, SyncFile>} */
let syncFiles = new Map();

/** @param {AbortSignal} signal */
export async function refreshOfflineState(signal) {
  /** @type {[PinList, {syncs: SyncStatus[]}]} */
  const replies = await Promise.all([callApi("GET", "/v1/pins", { signal }), callApi("GET", "/v1/syncs", { signal })]);
  [{ pins }, { syncs }] = replies;
  syncFiles = new Map(syncs.flatMap((sync) => sync.files).map((file) => [foldPath(file.path), file]));
  renderList("pins", pins, renderPin, (pin) => pin.path);
  const rows = syncs.flatMap((sync) => [sync, ...sync.files]);
  renderList("syncs", rows, (row) => ("files" in row ? renderSync(row) : renderSyncFile(row)));
  getElement("offline-panel").hidden = pins.length + syncs.length === 0;
}

/**
 * @param {string} path
 * @returns {Badge[]}
 */
export function listOfflineBadges(path) {
  const file = syncFiles.get(foldPath(path));
  if (file) {
    return [describeSyncFile(file)];
  }
  if (syncs.some((sync) => isUpToDate(sync) && isInTree(path, sync.path))) {
    return [["good", "synchronized"]];
  }
  const pin = pins.findLast((pin) => isInTree(path, pin.path));
  return pin ? [pin.complete ? ["good", "available offline"] : ["muted", "pinned"]] : [];
}

/** @param {SyncStatus} sync */
function isUpToDate({ running, connected, paused, pending_count, files }) {
  const hasOnlyNotes = files.every(({ state }) => state === "locked" || state === "ignored");
  return running && connected && !paused && pending_count === 0 && hasOnlyNotes;
}

/**
 * @param {SyncFile} file
 * @returns {Badge}
 */
function describeSyncFile({ state, member, detail }) {
  const text = state === "conflict" ? "in conflict" : state === "locked" ? `locked by ${member}` : state;
  const classNames = { pending: "warning", locked: "warning", conflict: "bad", failed: "bad", ignored: "muted" };
  return [classNames[state], text, detail];
}

/** @param {SyncStatus} sync */
function renderSync(sync) {
  const { path, local_path, running, connected, paused, saved_count, pending_count, conflict_count } = sync;
  const activity = pending_count > 0 ? "Synchronizing" : isUpToDate(sync) ? "Up to date" : "Needs attention";
  const state = !running ? "Not running" : paused ? "Paused" : !connected ? "Offline" : activity;
  const counts = `${saved_count} saved, ${pending_count} pending, ${conflict_count} in conflict`;
  return createElement(
    "li",
    "",
    createElement("span", "", createLink(path || "Drive", { path }), ` in ${local_path}`),
    createElement("span", isUpToDate(sync) ? "good" : "warning", state),
    createElement("span", "", paused ? `${counts}: ${paused}` : counts),
  );
}

/** @param {SyncFile} file */
function renderSyncFile(file) {
  const [className, text] = describeSyncFile(file);
  return createElement(
    "li",
    "",
    createElement("span", "indented", createLink(file.path, { path: getParent(file.path) })),
    createElement("span", className, text),
    createElement("span", "muted", file.detail),
  );
}

/** @param {PinStatus} pin */
function renderPin({ path, local_bytes, total_bytes, complete, problem }) {
  const progress = createElement("progress", "");
  let text = total_bytes === 0 ? "No content at this path" : formatSize(total_bytes);
  if (local_bytes < total_bytes) {
    progress.value = local_bytes / total_bytes;
    text = `Downloading: ${formatSize(local_bytes)} of ${text}`;
  } else if (!complete) {
    text = "Incomplete: some files cannot be listed or fetched yet";
  }
  const button = createButton("Unpin", () => callApi("DELETE", buildUrl("/v1/pins", path)).then(requestRefresh));
  return createElement(
    "li",
    "",
    createElement("span", "", path || "Drive"),
    complete ? createElement("span", "good", "Available offline") : progress,
    createElement("span", problem ? "bad" : "", problem?.detail ?? text, button),
  );
}

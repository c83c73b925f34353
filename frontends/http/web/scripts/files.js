/** The view of a directory or a search, now or at a past time. */

/** @import { TreeEntry } from "#schemas" */
/** @import { Badge } from "#scripts/offline.js" */
/** @import { Route } from "#scripts/routes.js" */
import { hasCode } from "#scripts/api.js";
import { createBadge, createElement, filterItems, getElement, renderList, setText } from "#scripts/dom.js";
import { downloadFile } from "#scripts/downloads.js";
import { compareNames, formatCount, formatInputTime, formatSize, formatTime } from "#scripts/format.js";
import { openHistory } from "#scripts/history.js";
import { canWrite, status } from "#scripts/identity.js";
import { Listing } from "#scripts/listings.js";
import { connectButton, createButton } from "#scripts/messages.js";
import { listOfflineBadges } from "#scripts/offline.js";
import { createDirectory, restoreTree, undeleteEntries } from "#scripts/operations.js";
import { getParent, isInTree } from "#scripts/paths.js";
import { changeRoute, createLink, getRoute, renderBreadcrumbs } from "#scripts/routes.js";
import { renderSelection, selectedFileIds } from "#scripts/selection.js";
import { acceptsUploads } from "#scripts/sources.js";
import { findHome, listVolumeBadges } from "#scripts/volumes.js";

/** This many more rows are added whenever the end of the table comes near. Sorting and filtering cover all entries. */
const ROWS_PER_STEP = 500;
/** @type {Record<string, (left: TreeEntry, right: TreeEntry) => number>} */
const COMPARATORS = {
  name: (left, right) => compareNames(left.path, right.path),
  size: (left, right) => (left.size ?? 0) - (right.size ?? 0),
  time: (left, right) => left.modified_ns - right.modified_ns,
  member: (left, right) => compareNames(left.member, right.member),
};

let listing = new Listing({ ...getRoute(), view: "" });
let rowLimit = ROWS_PER_STEP;
let order = { column: "name", sign: 1 };

/**
 * A periodic refresh does not repeat the listing of a past time.
 *
 * @param {Route} route
 * @param {AbortSignal} signal
 * @param {boolean} isPeriodic
 */
export async function refreshFiles(route, signal, isPeriodic) {
  if (JSON.stringify(route) !== JSON.stringify(listing.route)) {
    openRoute(route);
  }
  renderListing();
  if (isPeriodic && listing.entries && route.at) {
    return;
  }
  try {
    await listing.loadEntries(
      signal,
      (count) => listing.entries || setText("entry-count", `Loading… ${formatCount(count, "item")}`),
    );
  } catch (error) {
    if (hasCode(error, "not_found", "path_conflict")) {
      listing.entries = null;
      renderListing();
      setText("entry-count", "No directory is at this path.");
    } else if (!signal.aborted) {
      renderListing();
    }
    throw error;
  }
  renderListing();
  await listing.loadLeases(signal);
  renderListing();
}

/** @param {Route} route */
function openRoute(route) {
  const timeInput = getElement("past-time", HTMLInputElement);
  if (route.path !== listing.route.path || route.search || listing.route.search) {
    getElement("file-filter", HTMLInputElement).value = route.search;
  }
  listing = new Listing(route);
  rowLimit = ROWS_PER_STEP;
  selectedFileIds.clear();
  getElement("show-deleted", HTMLInputElement).checked = route.deleted;
  getElement("past-notice").hidden = !route.at;
  getElement("select-all").hidden = Boolean(route.at);
  if (document.activeElement !== timeInput) {
    timeInput.value = route.at && formatInputTime(new Date(route.at));
  }
  setText("past-text", route.at && `This is the directory as it was on ${formatTime(Date.parse(route.at) * 1e6)}.`);
  renderBreadcrumbs("breadcrumbs", route);
}

function listMatches() {
  const entries = listing.entries ?? [];
  return listing.route.search ? entries : filterItems(entries, "file-filter", (entry) => entry.name);
}

function renderListing() {
  const { route, entries, isTruncated } = listing;
  getElement("creation-actions").hidden = !acceptsUploads();
  const isReady = findHome(status, route.path)?.available ?? status?.ready;
  const isBehind = isReady === false && !status?.problems.some(({ code }) => code === "no_space");
  const mayBeOld = listing.mayBeOld || isBehind;
  getElement("old-listing-notice").hidden = !entries || !mayBeOld;
  getElement("restore-tree").hidden = !canWrite();
  entries?.sort(
    (left, right) =>
      Number(left.kind === "file") - Number(right.kind === "file") ||
      order.sign * COMPARATORS[order.column](left, right) ||
      COMPARATORS.name(left, right),
  );
  const matches = listMatches();
  const rows = matches
    .slice(0, rowLimit)
    .map((entry) => ({ entry, route, badges: listBadges(entry), isWriter: canWrite() }));
  renderList("entries", rows, renderEntry, (row) => row.entry.file_id);
  for (const checkbox of getElement("entries").querySelectorAll("input")) {
    checkbox.checked = selectedFileIds.has(checkbox.value);
  }
  const selectedCount = renderSelection(matches);
  const total = formatCount(entries?.length ?? 0, route.search ? "result" : "item");
  const parts = [
    matches.length === entries?.length ? total : `${matches.length} of ${total}`,
    isTruncated && "and more that only a narrower search shows",
    listing.omission,
    selectedCount > 0 && `${selectedCount} selected`,
  ];
  setText("entry-count", entries ? parts.filter(Boolean).join(", ") : "Loading…");
  const isEmpty = entries?.length === 0 && !route.search;
  const emptyText = mayBeOld
    ? "The current entries of this directory are unknown."
    : `This directory is empty.${acceptsUploads() ? " Drop files here to upload them." : ""}`;
  setText("listing-end", isEmpty ? emptyText : "");
}

/** An empty listing is wrong once an upload into it is saved, whether or not the next one arrives. */
function discardEmptyListing(/** @type {Event} */ event) {
  const { route, entries } = listing;
  const { detail: path } = /** @type {CustomEvent<string>} */ (event);
  if (entries?.length === 0 && !route.search && !route.at && isInTree(path, route.path)) {
    listing.entries = null;
    renderListing();
  }
}

/**
 * @param {TreeEntry} entry
 * @returns {Badge[]}
 */
function listBadges({ path, deleted, available, conflict }) {
  if (deleted || !available) {
    return [["bad", deleted ? "deleted" : "unavailable"]];
  }
  const lease = listing.leases.get(path);
  const badges = listing.route.at ? [] : [...listVolumeBadges(status, path), ...listOfflineBadges(path)];
  /** @type {Badge[]} */
  const conflictBadges = conflict
    ? [["bad", `conflict: ${conflict.member}${conflict.other_member ? ` and ${conflict.other_member}` : ""}`]]
    : [];
  return [...conflictBadges, ...(lease ? /** @type {Badge[]} */ ([["warning", lease]]) : badges)];
}

/** @param {{entry: TreeEntry, route: Route, badges: Badge[], isWriter: boolean}} row */
function renderEntry({ entry, route, badges, isWriter }) {
  const { name, path, file_id } = entry;
  const isFile = entry.kind === "file";
  const isReadable = isFile && entry.available && !entry.deleted;
  /** @type {(label: string, path: string) => HTMLElement} */
  const linkDirectory = (label, path) => createLink(`${label}/`, { ...route, search: "", path });
  const checkbox = Object.assign(createElement("input", ""), {
    type: "checkbox",
    value: file_id,
    ariaLabel: `Select ${name}`,
    hidden: Boolean(route.at),
  });
  checkbox.onchange = () => {
    selectedFileIds[checkbox.checked ? "add" : "delete"](file_id);
    renderListing();
  };
  const restoreEntry = () => (route.at ? restoreTree(path, route.at) : undeleteEntries([entry]));
  return createElement(
    "tr",
    entry.deleted ? "muted" : "",
    createElement("td", "selector", checkbox),
    createElement(
      "td",
      "name primary-cell",
      route.search && getParent(path) && linkDirectory(getParent(path), getParent(path)),
      isFile ? name : linkDirectory(name, path),
      ...badges.map((badge) => createBadge(...badge)),
    ),
    createElement("td", "number", isReadable ? formatSize(entry.size ?? 0) : ""),
    createElement("td", "", formatTime(entry.modified_ns)),
    createElement("td", "name", entry.member),
    createElement(
      "td",
      "actions",
      isWriter && Boolean(route.at) !== Boolean(entry.deleted) ? createButton("Restore", restoreEntry) : "",
      isReadable ? createButton("Download", () => downloadFile(path, route.at)) : "",
      isFile && !route.at ? createButton("History", () => openHistory(path)) : "",
    ),
  );
}

function initializeTable() {
  const sortButtons = getElement("files").querySelector("thead")?.querySelectorAll("button") ?? [];
  for (const button of sortButtons) {
    button.onclick = () => {
      const column = button.dataset.sort ?? "";
      order = { column, sign: order.column === column ? -order.sign : 1 };
      sortButtons.forEach((other) => other.parentElement?.removeAttribute("aria-sort"));
      button.parentElement?.setAttribute("aria-sort", order.sign > 0 ? "ascending" : "descending");
      renderListing();
    };
  }
  const selectAll = getElement("select-all", HTMLInputElement);
  selectAll.onchange = () => {
    selectedFileIds.clear();
    if (selectAll.checked) {
      listMatches().forEach((entry) => selectedFileIds.add(entry.file_id));
    }
    renderListing();
  };
  window.addEventListener("scroll", () => {
    const isNearEnd = getElement("listing-end").getBoundingClientRect().top < 2 * innerHeight;
    if (isNearEnd && getRoute().view === "files" && getElement("entries").childElementCount === rowLimit) {
      rowLimit += ROWS_PER_STEP;
      renderListing();
    }
  });
}

/** Connects the view's controls. */
export function initializeFiles() {
  initializeTable();
  window.addEventListener("upload-saved", discardEmptyListing);
  const [filter, showDeleted, time] = ["file-filter", "show-deleted", "past-time"].map((id) =>
    getElement(id, HTMLInputElement),
  );
  filter.oninput = () => (getRoute().search && filter.value === "" ? changeRoute({ search: "" }) : renderListing());
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    changeRoute({ search: filter.value.trim() });
  };
  showDeleted.onchange = () => changeRoute({ deleted: showDeleted.checked });
  time.onchange = () => changeRoute({ at: new Date(time.value).toJSON() ?? "" });
  getElement("leave-past").onclick = () => changeRoute({ at: "" });
  connectButton(getElement("restore-tree"), () => restoreTree(getRoute().path, getRoute().at));
  connectButton(getElement("new-directory"), () => createDirectory(getRoute().path));
}

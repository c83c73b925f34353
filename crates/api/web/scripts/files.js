/** The directory view. */

/** @import { DirectoryEntry, DirectoryPage, LeaseState } from "#schemas" */
import { buildUrl, callApi, downloadVersion } from "#scripts/api.js";
import {
  compareNames,
  createButton,
  createElement,
  filterItems,
  formatSize,
  formatTime,
  getElement,
  renderList,
  reportErrors,
  requestRefresh,
} from "#scripts/dom.js";
import { openHistory } from "#scripts/history.js";
import { addPin, uploadFile } from "#scripts/transfers.js";

/** More rows make the page slow. The filter reaches the others. */
const MAX_RENDERED_ROWS = 1000;
/** "Load more" fetches this many pages of 1,000 entries. */
const PAGES_PER_LOAD = 20;
/** Each lookup asks a quorum, so only this many leases are confirmed in one refresh. */
const MAX_LEASE_LOOKUPS = 20;

/**
 * @typedef {object} Listing
 * @property {string} path
 * @property {DirectoryEntry[] | null} entries Null until the first reply.
 * @property {number} pageLimit
 * @property {boolean} hasMore
 * @property {Map<string, string>} leases The description of each live lease, by name.
 */

let listing = createListing("");

/**
 * @param {string} path
 * @returns {Listing}
 */
function createListing(path) {
  return { path, entries: null, pageLimit: 1, hasMore: false, leases: new Map() };
}

/**
 * @param {string} directory
 * @param {string} name
 * @returns {string}
 */
function joinPath(directory, name) {
  return directory === "" ? name : `${directory}/${name}`;
}

/**
 * Shows the directory at `path`. A periodic refresh does not fetch a listing of many pages again.
 *
 * @param {string} path
 * @param {boolean} isPeriodic
 */
export async function refreshFiles(path, isPeriodic) {
  if (path !== listing.path) {
    listing = createListing(path);
    getElement("file-filter", HTMLInputElement).value = "";
  }
  renderListing();
  if (!isPeriodic || listing.pageLimit === 1) {
    await loadListing(listing);
  }
}

/** @param {Listing} target */
async function loadListing(target) {
  const entries = [];
  let cursor = "";
  for (let pageIndex = 0; pageIndex < target.pageLimit && (pageIndex === 0 || cursor !== ""); pageIndex++) {
    /** @type {DirectoryPage} */
    const page = await callApi("GET", buildUrl("/v1/dirs", target.path, { cursor }));
    entries.push(...page.entries);
    cursor = page.next_cursor ?? "";
  }
  target.entries = entries.sort(
    (left, right) => compareNames(left.kind, right.kind) || compareNames(left.name, right.name),
  );
  target.hasMore = cursor !== "";
  renderListing();
  const leasedEntries = entries.filter((entry) => entry.lease_member);
  target.leases = new Map(
    await Promise.all(leasedEntries.map((entry, index) => describeLease(target.path, entry, index))),
  );
  renderListing();
}

/**
 * A listing names the last member who acquired a lease. Only a quorum knows whether it is still live.
 *
 * @param {string} directory
 * @param {DirectoryEntry} entry
 * @param {number} index
 * @returns {Promise<[string, string]>}
 */
async function describeLease(directory, { name, lease_member }, index) {
  const url = buildUrl("/v1/leases", joinPath(directory, name));
  /** @type {LeaseState | null} */
  const state = index < MAX_LEASE_LOOKUPS ? await callApi("GET", url).catch(() => null) : null;
  if (state === null) {
    return [name, `perhaps leased by ${lease_member}`];
  }
  return [name, state.holder ? `leased by ${state.holder.member} on ${state.holder.peer}` : ""];
}

function renderListing() {
  const { path, entries, hasMore, leases } = listing;
  const names = path === "" ? [] : path.split("/");
  const ancestors = ["Drive", ...names].map((name, depth) => ({ name, path: names.slice(0, depth).join("/") }));
  renderList("breadcrumbs", ancestors, (ancestor) =>
    createElement("span", "", createLink(ancestor.name, ancestor.path), " / "),
  );

  const matches = filterItems(entries ?? [], "file-filter", (entry) => entry.name);
  const rows = matches
    .slice(0, MAX_RENDERED_ROWS)
    .map((entry) => ({ entry, path: joinPath(path, entry.name), lease: leases.get(entry.name) }));
  renderList("entries", rows, renderEntry);
  const count = `${rows.length} of ${hasMore ? "more than " : ""}${entries?.length} entries shown`;
  const isEmpty = entries?.length === 0 && !hasMore;
  getElement("entry-count").textContent = isEmpty
    ? "This directory is empty. Drop files here to upload them."
    : entries && count;
  getElement("more-entries").hidden = !hasMore;
}

/**
 * @param {string} label
 * @param {string} path
 * @returns {HTMLAnchorElement}
 */
function createLink(label, path) {
  return Object.assign(createElement("a", "", label), { href: `#${new URLSearchParams({ path })}` });
}

/**
 * @param {{entry: DirectoryEntry, path: string, lease: string | undefined}} row
 * @returns {HTMLTableRowElement}
 */
function renderEntry({ entry, path, lease }) {
  const { name, version, size } = entry;
  const isFile = entry.kind === "file";
  const nameCell = createElement("td", "name", isFile ? name : createLink(`${name}/`, path));
  const actionCell = createElement("td", "actions");
  if (lease) {
    nameCell.append(createElement("span", "badge warning", lease));
  }
  if (!entry.available) {
    nameCell.append(createElement("span", "badge bad", "unavailable"));
  }
  if (isFile && version) {
    actionCell.append(
      createButton("Download", () => downloadVersion(path, version)),
      createButton("History", () => openHistory(path)),
    );
  }
  actionCell.append(createButton("Pin", () => addPin(path)));
  return createElement(
    "tr",
    "",
    nameCell,
    createElement("td", "number", isFile && entry.available ? formatSize(size ?? 0) : ""),
    createElement("td", "number optional", isFile ? String(version ?? "") : ""),
    createElement("td", "optional", formatTime(entry.modified_ns)),
    createElement("td", "optional", entry.member),
    actionCell,
  );
}

/** @param {Iterable<File>} files */
function uploadFiles(files) {
  for (const file of files) {
    uploadFile(joinPath(listing.path, file.name), file);
  }
}

/**
 * Asks for a name in the current directory, and passes its path to `action`.
 *
 * @param {string} question
 * @param {(path: string) => Promise<unknown>} action
 */
async function promptForPath(question, action) {
  const name = prompt(question);
  if (name) {
    await reportErrors(() => action(joinPath(listing.path, name)));
    requestRefresh();
  }
}

/** Connects the view's controls. */
export function initializeFiles() {
  const fileInput = getElement("file-input", HTMLInputElement);
  getElement("upload").onclick = () => fileInput.click();
  fileInput.onchange = () => {
    uploadFiles(fileInput.files ?? []);
    fileInput.value = "";
  };
  getElement("files").ondragover = (event) => event.preventDefault();
  getElement("files").ondrop = (event) => {
    event.preventDefault();
    uploadFiles(event.dataTransfer?.files ?? []);
  };
  getElement("file-filter").oninput = renderListing;
  getElement("new-directory").onclick = () =>
    promptForPath("Name of the new directory", (path) => callApi("PUT", buildUrl("/v1/dirs", path)));
  getElement("deleted-file").onclick = () => promptForPath("Name of the deleted file", openHistory);
  getElement("more-entries").onclick = () => {
    listing.pageLimit += PAGES_PER_LOAD;
    requestRefresh();
  };
}

/** The dialog with the versions of one file. */

/** @import { HistoryPage, VersionInfo } from "#schemas" */
import { buildUrl, callApi, createWriteHeaders, downloadVersion, getNewestVersion } from "#scripts/api.js";
import {
  createButton,
  createElement,
  formatSize,
  formatTime,
  getElement,
  reportErrors,
  requestRefresh,
} from "#scripts/dom.js";

const ERROR_ELEMENT_ID = "history-error";

/**
 * Shows one page of the versions of `path`, newest first.
 *
 * @param {string} path
 * @param {string} cursor
 */
export async function openHistory(path, cursor = "") {
  // Fetched first, so that a restore never replaces a version that is newer than the list.
  const newest = await getNewestVersion(path);
  /** @type {HistoryPage} */
  const { versions, next_cursor } = await callApi("GET", buildUrl("/v1/history", path, { cursor }));
  getElement("history-title").replaceChildren(createElement("span", "", `History of ${path}`));
  getElement("versions").replaceChildren(...versions.reverse().map((info) => renderVersion(path, info, newest)));
  getElement("more-versions").hidden = !next_cursor;
  getElement("more-versions").onclick = () =>
    reportErrors(() => openHistory(path, next_cursor ?? ""), ERROR_ELEMENT_ID);
  getElement(ERROR_ELEMENT_ID).hidden = true;
  getElement("history", HTMLDialogElement).showModal();
}

/**
 * @param {string} path
 * @param {VersionInfo} info
 * @param {VersionInfo | null} newest
 * @returns {HTMLTableRowElement}
 */
function renderVersion(path, info, newest) {
  const actionCell = createElement("td", "actions");
  if (!info.deleted && info.kind === "file") {
    const restoreButton = createButton(
      "Restore",
      () => restoreVersion(path, info.version, newest?.etag),
      ERROR_ELEMENT_ID,
    );
    actionCell.append(
      info.version === newest?.version ? createElement("span", "badge good", "current") : restoreButton,
      createButton("Download", () => downloadVersion(path, info.version), ERROR_ELEMENT_ID),
    );
  }
  return createElement(
    "tr",
    "",
    createElement("td", "number", String(info.version)),
    createElement("td", "number", info.deleted ? "deleted" : formatSize(info.size)),
    createElement("td", "name", formatTime(info.saved_ns)),
    createElement("td", "optional", `${info.member} on ${info.peer}`),
    actionCell,
  );
}

/**
 * @param {string} path
 * @param {number} version
 * @param {string | undefined} baseEtag
 */
async function restoreVersion(path, version, baseEtag) {
  await callApi("POST", buildUrl("/v1/restores", path, { version: String(version) }), {
    headers: createWriteHeaders(baseEtag),
  });
  requestRefresh();
  await openHistory(path);
}

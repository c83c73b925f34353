/** The view of who changed what below a directory. */

/** @import { ChangeList, DeletionStart, VersionInfo } from "#schemas" */
/** @import { Route } from "#scripts/routes.js" */
import { buildUrl, callApi, queryTree } from "#scripts/api.js";
import { createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { formatCount, formatInputTime, formatTime } from "#scripts/format.js";
import { describeChange, openHistory } from "#scripts/history.js";
import { canWrite, members } from "#scripts/identity.js";
import { connectButton, createButton } from "#scripts/messages.js";
import { restoreMemberChanges } from "#scripts/operations.js";
import { changeRoute, getRoute, renderBreadcrumbs, requestRefresh } from "#scripts/routes.js";

const ROWS_PER_STEP = 10_000;

/**
 * It lists the whole tree on the peer, so it is not repeated periodically.
 *
 * @param {Route} route
 * @param {AbortSignal} signal
 */
export async function refreshChanges(route, signal) {
  const { path, member } = route;
  const since = new Date(route.since || new Date().setHours(0, 0, 0, 0));
  renderBreadcrumbs("change-breadcrumbs", route);
  renderList("member-names", members, ({ name }) => new Option(name));
  getElement("change-member", HTMLInputElement).value = member;
  getElement("change-since", HTMLInputElement).value = formatInputTime(since);
  setText("undo-changes", `Undo the changes of ${member}`);
  const undoChanges = () => restoreMemberChanges(path, member, since.toISOString());
  connectButton(getElement("undo-changes"), undoChanges).hidden = !member || !canWrite();
  renderList("change-rows", [], renderChange);
  setText("change-count", "Loading…");
  /** @type {VersionInfo[]} */
  const versions = [];
  /** @type {Set<string>} */
  const omissions = new Set();
  /** @param {string | null} [cursor] */
  const loadPages = async (cursor) => {
    const maxLength = versions.length + ROWS_PER_STEP;
    do {
      /** @type {ChangeList & {omission: string}} */
      const page = await queryTree("/v1/changes", path, { member, since: since.toISOString(), cursor }, signal);
      omissions.add(page.omission);
      versions.push(...page.versions);
      cursor = page.next_cursor;
    } while (cursor && versions.length < maxLength);
    renderList("change-rows", versions, renderChange);
    const count = [formatCount(versions.length, "change"), ...omissions].filter(Boolean).join(", ");
    setText("change-count", cursor ? `The newest ${count}. There are earlier ones.` : count);
    connectButton(getElement("more-changes"), () => loadPages(cursor)).hidden = !cursor;
  };
  getElement("more-changes").hidden = true;
  await loadPages();
}

/**
 * Opens the tree as it was before `change`. A directory is deleted after its entries, so that is before the first of them.
 *
 * @param {VersionInfo} change
 */
async function viewBefore({ path, deleted, moved_to, saved_ns }) {
  // A number rounds `saved_ns` by less than a microsecond.
  const formatTimeNear = (/** @type {number} */ offsetNs) =>
    new Date(Math.floor((saved_ns + offsetNs) / 1e6)).toISOString();
  /** @type {DeletionStart} */
  const { before } =
    deleted && !moved_to
      ? await callApi("GET", buildUrl("/v1/deletions", path, { at: formatTimeNear(1_001_000) }))
      : { before: formatTimeNear(-1000) };
  changeRoute({ view: "files", at: before, member: "", since: "" });
}

/** @param {VersionInfo} info */
function renderChange(info) {
  return createElement(
    "tr",
    "",
    createElement("td", "name primary-cell", info.path),
    createElement("td", "name", describeChange(info)),
    createElement("td", "", formatTime(info.saved_ns)),
    createElement("td", "name", info.member),
    createElement(
      "td",
      "actions",
      createButton("View before", () => viewBefore(info)),
      createButton("History", () => openHistory(info.path)),
    ),
  );
}

/** Connects the view's controls. */
export function initializeChanges() {
  getElement("change-filter").onsubmit = (event) => {
    event.preventDefault();
    const member = getElement("change-member", HTMLInputElement).value.trim();
    const since = new Date(getElement("change-since", HTMLInputElement).value).toISOString();
    if (member === getRoute().member && since === getRoute().since) {
      requestRefresh();
    }
    changeRoute({ member, since });
  };
}

/** The view of who changed what below a directory. */

/** @import { ChangeList, VersionInfo } from "#schemas" */
/** @import { Route } from "#scripts/routes.js" */
import { buildUrl, callApi } from "#scripts/api.js";
import { createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { formatCount, formatInputTime, formatTime } from "#scripts/format.js";
import { describeChange, openHistory } from "#scripts/history.js";
import { members } from "#scripts/identity.js";
import { createButton } from "#scripts/messages.js";
import { changeRoute, getRoute, renderBreadcrumbs, requestRefresh } from "#scripts/routes.js";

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
  renderList("change-rows", [], renderChange);
  setText("change-count", "Loading…");
  const url = buildUrl("/v1/changes", path, { member, since: since.toISOString() });
  /** @type {ChangeList} */
  const { versions, truncated } = await callApi("GET", url, { signal });
  renderList("change-rows", versions, renderChange);
  const count = formatCount(versions.length, "change");
  setText("change-count", truncated ? `The newest ${count}. Choose a member or a directory to see others.` : count);
}

/** @param {VersionInfo} info */
function renderChange(info) {
  // A number rounds `saved_ns` by less than a microsecond.
  const at = new Date(Math.floor((info.saved_ns - 1000) / 1e6)).toISOString();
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
      createButton("View before", () => changeRoute({ view: "files", at, member: "", since: "" })),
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

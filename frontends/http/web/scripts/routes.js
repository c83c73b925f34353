/** The URL fragment, which selects the view and what it shows. */

import { encodeQuery } from "#scripts/api.js";
import { createElement, renderList } from "#scripts/dom.js";
import { splitPath } from "#scripts/paths.js";

/** @typedef {ReturnType<typeof getRoute>} Route */

export function getRoute() {
  const parameters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const { view = "files", path = "", search = "", at = "", deleted = "", member = "", since = "" } = parameters;
  return { view, path, search, at, deleted: deleted !== "", member, since };
}

/** @param {Partial<Route>} route */
export function buildFragment(route) {
  return `#${encodeQuery({ view: "files", ...route })}`;
}

/** @param {Partial<Route>} changes */
export function changeRoute(changes) {
  location.hash = buildFragment({ ...getRoute(), ...changes });
}

/** Asks for a refresh before the next periodic one. */
export function requestRefresh() {
  window.dispatchEvent(new Event("refresh"));
}

/**
 * @param {string} label
 * @param {Partial<Route>} route
 */
export function createLink(label, route) {
  return Object.assign(createElement("a", "", label), { href: buildFragment(route) });
}

/**
 * @param {string} containerId
 * @param {Route} route
 */
export function renderBreadcrumbs(containerId, route) {
  const names = splitPath(route.path);
  const links = ["Drive", ...names].map((name, depth) => ({
    name,
    route: { ...route, search: "", path: names.slice(0, depth).join("/") },
  }));
  renderList(containerId, links, (link) => createElement("span", "", createLink(link.name, link.route), " / "));
}

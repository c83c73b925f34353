/** The view of volumes, sites, peers and problems. */

/** @import { PeerInfo, PeerList, SiteStatus, Status } from "#schemas" */
import { callApi } from "#scripts/api.js";
import { createElement, filterItems, getElement, renderList } from "#scripts/dom.js";
import { compareNames } from "#scripts/format.js";
import { renderMassChanges } from "#scripts/mass-changes.js";
import { renderVolumes } from "#scripts/volumes.js";

/** A fleet has thousands of peers. Those that need attention sort first, and the filter reaches the others. */
const MAX_RENDERED_PEERS = 100;
/** In the order of the table. A laptop's state is its pending work, since no one tracks whether it is online. */
const STATE_CLASSES = new Map([
  ["unreachable", "bad"],
  ["draining", "warning"],
  ["sync paused", "warning"],
  ["unsaved work", "warning"],
  ["live", "good"],
  ["", ""],
]);

/** @type {(PeerInfo & {state: string})[]} */
let peers = [];

/**
 * @param {Status} status
 * @param {AbortSignal} signal
 */
export async function refreshHealth(status, signal) {
  const { problems, sites } = status;
  renderVolumes(status);
  renderMassChanges(status);
  renderList("problems", problems, ({ detail, remedy }) =>
    createElement("p", "notice warning", createElement("strong", "", detail), createElement("br", ""), remedy),
  );
  const countMissing = (/** @type {SiteStatus} */ site) => site.server_count - site.live_server_count;
  sites.sort((left, right) => countMissing(right) - countMissing(left) || compareNames(left.name, right.name));
  renderList("sites", sites, renderSite);

  /** @type {PeerList} */
  const reply = await callApi("GET", "/v1/peers", { signal });
  const states = [...STATE_CLASSES.keys()];
  peers = reply.peers.map((peer) => ({ ...peer, state: describeState(peer) }));
  peers.sort(
    (left, right) => states.indexOf(left.state) - states.indexOf(right.state) || compareNames(left.name, right.name),
  );
  renderPeers();
}

/**
 * @param {SiteStatus} site
 * @returns {HTMLLIElement}
 */
function renderSite({ name, link, server_count, live_server_count, laptop_count }) {
  const className = live_server_count === server_count ? "good" : live_server_count > 0 ? "warning" : "bad";
  return createElement(
    "li",
    className,
    createElement("strong", "", name),
    createElement("div", "", `${live_server_count} of ${server_count} servers live`),
    createElement("div", "muted", `${link}, laptops: ${laptop_count}`),
  );
}

/**
 * @param {PeerInfo} peer
 * @returns {string}
 */
function describeState({ kind, live, draining, pending_work }) {
  if (kind === "laptop") {
    return pending_work?.paused_count ? "sync paused" : pending_work?.unsaved_count ? "unsaved work" : "";
  }
  return !live ? "unreachable" : draining ? "draining" : "live";
}

function renderPeers() {
  const matches = filterItems(peers, "peer-filter", (peer) =>
    [peer.name, peer.site, peer.member, peer.kind, peer.state].join(" "),
  );
  const rows = matches.slice(0, MAX_RENDERED_PEERS);
  renderList("peers", rows, (peer) =>
    createElement(
      "tr",
      "",
      createElement("td", "name", peer.name),
      createElement("td", "name", peer.site),
      createElement("td", "optional", peer.member),
      createElement("td", "optional", peer.kind),
      createElement("td", "number optional", peer.kind === "server" ? String(peer.shard_count) : ""),
      createElement("td", STATE_CLASSES.get(peer.state) ?? "", peer.state),
    ),
  );
  getElement("peer-count").textContent = `${rows.length} of ${peers.length} peers shown`;
}

/** Connects the view's controls. */
export function initializeHealth() {
  getElement("peer-filter").oninput = renderPeers;
}

/** Signing in, choosing the view from the URL fragment, and refreshing it. */

import { initializeAccess, refreshAccess } from "#scripts/access.js";
import { getToken, hasCode, setToken } from "#scripts/api.js";
import { initializeChanges, refreshChanges } from "#scripts/changes.js";
import { refreshConflicts } from "#scripts/conflicts.js";
import { getElement, setText } from "#scripts/dom.js";
import { initializeFiles, refreshFiles } from "#scripts/files.js";
import { describeError } from "#scripts/format.js";
import { initializeHealth, refreshHealth } from "#scripts/health.js";
import { refreshHistory } from "#scripts/history.js";
import { refreshIdentity, status } from "#scripts/identity.js";
import { initializeInvitations, refreshInvitations } from "#scripts/invitations.js";
import { initializeMembers, renderMembers } from "#scripts/members.js";
import { initializeMessages } from "#scripts/messages.js";
import { refreshOfflineState } from "#scripts/offline.js";
import { buildFragment, getRoute, requestRefresh } from "#scripts/routes.js";
import { initializeSources } from "#scripts/sources.js";
import { initializeUploads } from "#scripts/uploads.js";

/** Polling one directory costs less than the events of everything below it. */
const REFRESH_INTERVAL_MS = 2000;
/** A search walks a whole tree. The pause after a slow refresh is this many times as long, which bounds the peer's load. */
const PAUSE_FACTOR = 5;
const MAX_PAUSE_MS = 60_000;
const VIEWS = ["files", "changes", "conflicts", "members", "access", "health"];

/**
 * The error of the last refresh of each part of the page.
 *
 * @type {Map<unknown, string>}
 */
const refreshErrors = new Map();

/** @param {string} view */
function showView(view) {
  for (const id of VIEWS) {
    getElement(id).hidden = id !== view;
    getElement(`${id}-tab`).ariaCurrent = String(id === view);
    getElement(`${id}-tab`, HTMLAnchorElement).href = buildFragment({ view: id, path: getRoute().path });
  }
  getElement("sign-in").hidden = view !== "sign-in";
  getElement("navigation").hidden = view === "sign-in";
}

/** @param {string} link */
function takeToken(link) {
  const token = new URLSearchParams(link.split("#")[1]).get("token");
  if (token) {
    setToken(token, true);
    history.replaceState(null, "", buildFragment(getRoute()));
  }
  return token;
}

/** @param {AbortSignal} signal */
async function refreshHeader(signal) {
  const isSigningIn = !status || !getElement("sign-in").hidden;
  try {
    await refreshIdentity(signal);
  } catch (error) {
    getElement("readiness").hidden ||= !signal.aborted;
    throw error;
  }
  if (isSigningIn) {
    showView(getRoute().view);
    requestRefresh();
  }
}

/**
 * @param {AbortSignal} signal
 * @param {boolean} isPeriodic
 */
async function refreshView(signal, isPeriodic) {
  const route = getRoute();
  if (!status || !getElement("sign-in").hidden) {
    return;
  }
  showView(route.view);
  if (route.view === "files") {
    await refreshFiles(route, signal, isPeriodic);
  } else if (route.view === "changes" && (!isPeriodic || refreshErrors.has(refreshView))) {
    await refreshChanges(route, signal);
  } else if (route.view === "conflicts") {
    await refreshConflicts(route, signal);
  } else if (route.view === "members") {
    renderMembers();
    await refreshInvitations(signal, isPeriodic);
  } else if (route.view === "access") {
    await refreshAccess(signal, isPeriodic);
  } else if (route.view === "health") {
    await refreshHealth(status, signal);
  }
}

/**
 * Runs `refresh` periodically, and at once after each of the window's `eventTypes`. A run aborts the one before it, so
 * an old reply never replaces a newer one.
 *
 * @param {(signal: AbortSignal, isPeriodic: boolean) => Promise<void>} refresh
 * @param {string[]} eventTypes
 */
function startPolling(refresh, ...eventTypes) {
  let controller = new AbortController();
  const runRefresh = async (isPeriodic = false) => {
    controller.abort();
    const { signal } = (controller = new AbortController());
    const startTime = performance.now();
    let pauseMs = REFRESH_INTERVAL_MS;
    try {
      if (!getToken()) {
        showView("sign-in");
      } else if (!(isPeriodic && document.hidden)) {
        await refresh(signal, isPeriodic);
        refreshErrors.delete(refresh);
        if (refresh === refreshView && (getRoute().search || getRoute().view === "conflicts")) {
          pauseMs = Math.min(pauseMs + PAUSE_FACTOR * (performance.now() - startTime), MAX_PAUSE_MS);
        }
      }
    } catch (error) {
      if (hasCode(error, "unauthorized")) {
        showView("sign-in");
        refreshErrors.set(refresh, "The peer does not accept this token.");
      } else if (!signal.aborted) {
        refreshErrors.set(refresh, describeError(error));
      }
    }
    setText("connection-error", [...new Set(refreshErrors.values())].join(" "));
    setTimeout(() => signal.aborted || runRefresh(true), pauseMs);
  };
  eventTypes.forEach((type) => window.addEventListener(type, () => runRefresh()));
  void runRefresh();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const { value } = getElement("token", HTMLInputElement);
  if (!takeToken(value)) {
    setToken(value, false);
  }
  window.dispatchEvent(new Event("sign-in"));
};
takeToken(location.href);
window.addEventListener("hashchange", () => takeToken(location.href));
initializeMessages();
initializeFiles();
initializeChanges();
initializeMembers();
initializeInvitations();
initializeAccess();
initializeHealth();
initializeSources();
initializeUploads();
startPolling(refreshHeader, "sign-in");
startPolling(refreshView, "hashchange", "refresh");
startPolling(refreshOfflineState, "refresh");
startPolling(refreshHistory);

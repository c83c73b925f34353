/** Signing in, choosing the view from the URL fragment, and refreshing it. */

/** @import { Status } from "#schemas" */
import { ApiError, callApi, getToken, setToken } from "#scripts/api.js";
import { getElement, reportErrors, requestRefresh } from "#scripts/dom.js";
import { initializeFiles, refreshFiles } from "#scripts/files.js";
import { initializeHealth, refreshHealth, renderSummary } from "#scripts/health.js";
import { initializeTransfers, refreshTransfers } from "#scripts/transfers.js";

/** Polling one directory costs less than the events of everything below it. */
const REFRESH_INTERVAL_MS = 2000;

/** @param {"sign-in" | "files" | "health"} view */
function showView(view) {
  for (const id of ["sign-in", "files", "health"]) {
    getElement(id).hidden = id !== view;
  }
  getElement("navigation").hidden = view === "sign-in";
  getElement("files-tab").ariaCurrent = String(view === "files");
  getElement("health-tab").ariaCurrent = String(view === "health");
}

/** @returns {Promise<Status>} */
async function fetchStatus() {
  try {
    return await callApi("GET", "/v1/status");
  } catch (error) {
    getElement("readiness").hidden = true;
    if (error instanceof ApiError && error.problem.code === "unauthorized") {
      showView("sign-in");
      throw new Error("The peer does not accept this token.", { cause: error });
    }
    throw error;
  }
}

/** @param {boolean} isPeriodic */
async function refreshView(isPeriodic) {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const token = fragment.get("token");
  if (token) {
    setToken(token);
    history.replaceState(null, "", "/");
  }
  if (!getToken()) {
    showView("sign-in");
    return;
  }
  const initialHash = location.hash;
  const status = await fetchStatus();
  if (location.hash === initialHash) {
    const view = fragment.has("health") ? "health" : "files";
    renderSummary(status);
    showView(view);
    await Promise.all([
      refreshTransfers(),
      view === "health" ? refreshHealth(status) : refreshFiles(fragment.get("path") ?? "", isPeriodic),
    ]);
  }
}

async function refreshPeriodically() {
  if (!document.hidden) {
    await reportErrors(() => refreshView(true), "connection-error");
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement("token", HTMLInputElement).value);
  requestRefresh();
};
window.addEventListener("hashchange", requestRefresh);
window.addEventListener("refresh", () => reportErrors(() => refreshView(false), "connection-error"));
initializeFiles();
initializeHealth();
initializeTransfers();
void refreshPeriodically();

/** The queue of uploads and its panel. */

/** @import { TargetDirectory } from "#scripts/directories.js" */
/** @import { UploadState } from "#scripts/upload.js" */
import { MAX_BATCHED_BODY_BYTES, MAX_BATCH_LENGTH } from "#scripts/batches.js";
import { createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { formatCount } from "#scripts/format.js";
import { createButton, showMessage } from "#scripts/messages.js";
import { requestRefresh } from "#scripts/routes.js";
import { Upload } from "#scripts/upload.js";

/** A browser opens 6 connections to a host. Batches take 2, and one keeps the page responsive. */
const MAX_LARGE_UPLOADS = 3;
const MAX_SMALL_UPLOADS = 2 * MAX_BATCH_LENGTH;
const MAX_RENDERED_UPLOADS = 200;
const RENDER_INTERVAL_MS = 100;
/** A page cannot keep a file across a reload, so it keeps a reminder under this key. */
const REMINDER_KEY = "meshdrive-unsaved-uploads";
const MAX_REMINDED_PATHS = 10;
/**
 * In the order of the rows, so that those which need the user are in view.
 *
 * @type {Record<UploadState, string>}
 */
const STATE_CLASSES = {
  undecided: "warning",
  failed: "bad",
  running: "muted",
  interrupted: "muted",
  queued: "muted",
  unconfirmed: "warning",
  cancelled: "muted",
  saved: "good",
};
const BATCH_LABELS = {
  "Keep both": "Keep both of each",
  Replace: "Replace all",
  "Create again": "Create all again",
  Retry: "Retry all",
  Skip: "Skip all",
  Cancel: "Cancel all",
};

/** @type {Map<number, Upload>} */
const uploads = new Map();
let nextId = 0;
let isRenderScheduled = false;
let isDispatchScheduled = false;

/** @param {UploadState[]} states */
function listUploads(...states) {
  return [...uploads.values()].filter((upload) => states.includes(upload.state));
}

/** @param {Upload} upload */
function isFinished({ state }) {
  return state === "saved" || state === "cancelled" || state === "unconfirmed";
}

function handleChange() {
  if (!isDispatchScheduled) {
    queueMicrotask(dispatchUploads);
  }
  if (!isRenderScheduled) {
    setTimeout(renderUploads, RENDER_INTERVAL_MS);
  }
  isDispatchScheduled = isRenderScheduled = true;
}

function dispatchUploads() {
  const isLarge = (/** @type {Upload} */ { file }) => (file?.size ?? 0) > MAX_BATCHED_BODY_BYTES;
  const [queued, running] = [listUploads("queued"), listUploads("running")];
  const largeCount = running.filter(isLarge).length;
  const nextUploads = [
    ...queued.filter(isLarge).slice(0, MAX_LARGE_UPLOADS - largeCount),
    ...queued.filter((upload) => !isLarge(upload)).slice(0, MAX_SMALL_UPLOADS - (running.length - largeCount)),
  ];
  nextUploads.forEach((upload) => void upload.runStep());
  isDispatchScheduled = false;
  if (listUploads("running").length === 0) {
    requestRefresh();
  }
}

function summarizeUploads() {
  const undecidedCount = listUploads("undecided").length;
  const counts = {
    saved: listUploads("saved").length,
    [undecidedCount === 1 ? "needs your decision" : "need your decision"]: undecidedCount,
    failed: listUploads("failed").length,
    "perhaps saved": listUploads("unconfirmed").length,
    cancelled: listUploads("cancelled").length,
    "to go": listUploads("queued", "running", "interrupted").length,
  };
  return Object.entries(counts)
    .flatMap(([label, count]) => (count > 0 ? [`${count} ${label}`] : []))
    .join(", ");
}

function renderUploads() {
  isRenderScheduled = false;
  getElement("upload-panel").hidden = uploads.size === 0;
  setText("upload-summary", summarizeUploads());
  const rows = Object.keys(STATE_CLASSES)
    .flatMap((state) => [...uploads].filter(([, upload]) => upload.state === state))
    .slice(0, MAX_RENDERED_UPLOADS);
  // The progress changes in place, because a click needs its button to last from press to release.
  const items = rows.map(([id, { path, state, actions }]) => ({ id, path, state, labels: Object.keys(actions) }));
  renderList("uploads", items, renderUpload, (item) => item.id);
  for (const [id, { state, text, sentBytes, file }] of rows) {
    setText(`upload-text-${id}`, text);
    getElement(`upload-progress-${id}`, HTMLProgressElement).value =
      state === "running" ? sentBytes / (file?.size || 1) : Number(state === "saved");
  }
  const unfinished = [...uploads.values()].filter((upload) => !isFinished(upload));
  const batchActions = Object.entries(BATCH_LABELS).filter(
    ([label]) => unfinished.filter((upload) => label in upload.actions).length > 1,
  );
  renderList("upload-actions", batchActions, ([label, batchLabel]) =>
    createButton(batchLabel, () => uploads.forEach((upload) => upload.actions[label]?.())),
  );
}

/** @param {{id: number, path: string, state: UploadState, labels: string[]}} row */
function renderUpload({ id, path, state, labels }) {
  const text = Object.assign(createElement("span", STATE_CLASSES[state]), { id: `upload-text-${id}` });
  const buttons = labels.map((label) => createButton(label, () => uploads.get(id)?.actions[label]?.()));
  return createElement(
    "li",
    "",
    createElement("span", "", path),
    Object.assign(createElement("progress", ""), { id: `upload-progress-${id}` }),
    createElement("span", "", text, createElement("span", "actions", ...buttons)),
  );
}

/**
 * @param {TargetDirectory} directory
 * @param {File | null} file Null if `directory` is empty, and is only created.
 */
export function addUpload(directory, file) {
  uploads.set(nextId++, new Upload(directory, file, handleChange));
}

/** Connects the panel's controls. */
export function initializeUploads() {
  const listUnsavedPaths = () => [...uploads.values()].filter((upload) => !isFinished(upload)).map(({ path }) => path);
  getElement("clear-uploads").onclick = () => {
    uploads.forEach((upload, id) => isFinished(upload) && uploads.delete(id));
    renderUploads();
  };
  window.addEventListener("beforeunload", (event) => {
    if (listUnsavedPaths().length > 0) {
      event.preventDefault();
    }
  });
  window.addEventListener("pagehide", () => {
    const paths = listUnsavedPaths();
    const names = paths.slice(0, MAX_REMINDED_PATHS).join(", ") + (paths.length > MAX_REMINDED_PATHS ? ", …" : "");
    sessionStorage.setItem(
      REMINDER_KEY,
      names && `The reload ended ${formatCount(paths.length, "unfinished upload")}. Upload again: ${names}`,
    );
  });
  const reminder = sessionStorage.getItem(REMINDER_KEY);
  if (reminder) {
    showMessage("warning", reminder);
  }
}

/** The panel of uploads and pins. */

/** @import { PinList, PinStatus, VersionInfo } from "#schemas" */
import { ApiError, buildUrl, callApi, createWriteHeaders, getNewestVersion } from "#scripts/api.js";
import {
  createButton,
  createElement,
  describeError,
  formatSize,
  formatTime,
  getElement,
  renderList,
  requestRefresh,
} from "#scripts/dom.js";

/** A browser opens 6 connections to a host. The other half keeps the page responsive. */
const MAX_CONCURRENT_UPLOADS = 3;

/** @type {(() => Promise<void>)[]} */
const queuedSteps = [];
let runningStepCount = 0;

async function runQueuedSteps() {
  if (runningStepCount < MAX_CONCURRENT_UPLOADS) {
    runningStepCount++;
    for (let step = queuedSteps.shift(); step; step = queuedSteps.shift()) {
      await step();
    }
    runningStepCount--;
    requestRefresh();
  }
}

/** One upload and its row. The page cannot know which version a file came from, so it asks before it replaces any. */
class Upload {
  /**
   * @param {string} path
   * @param {File} file
   */
  constructor(path, file) {
    this.path = path;
    this.file = file;
    this.progress = createProgress(0);
    this.message = createElement("span", "");
    this.row = createElement("li", "", createElement("span", "", path), this.progress, this.message);
  }

  /**
   * @param {"muted" | "good" | "warning" | "bad"} className
   * @param {string} text
   * @param {HTMLButtonElement[]} buttons
   */
  showMessage(className, text, ...buttons) {
    this.row.ariaBusy = String(className === "muted");
    this.message.replaceChildren(createElement("span", className, text), ...buttons);
  }

  /** @param {() => Promise<void>} step */
  enqueueStep(step) {
    this.showMessage("muted", "Waiting");
    queuedSteps.push(() => step().catch((error) => this.showFailure(error, step)));
    void runQueuedSteps();
  }

  /**
   * @param {unknown} error
   * @param {() => Promise<void>} step
   */
  showFailure(error, step) {
    const problem = error instanceof ApiError ? error.problem : null;
    if (problem?.current && !problem.current.deleted) {
      this.askToReplace(problem.current);
    } else {
      const retry = async () =>
        problem?.code === "stale_version" ? this.enqueueSave(undefined) : this.enqueueStep(step);
      this.showMessage("bad", describeError(error), createButton("Retry", retry));
    }
  }

  /** @param {VersionInfo} existing */
  askToReplace({ member, version, saved_ns, etag }) {
    this.progress.value = 0;
    const button = createButton(`Replace version ${version}`, async () => this.enqueueSave(etag));
    this.showMessage("warning", `Not saved: ${member} saved version ${version} on ${formatTime(saved_ns)}.`, button);
  }

  /** @param {string | undefined} baseEtag */
  enqueueSave(baseEtag) {
    const headers = createWriteHeaders(baseEtag);
    const onProgress = (/** @type {number} */ sentBytes) => {
      this.progress.value = sentBytes / Math.max(this.file.size, 1);
      this.showMessage("muted", `${formatSize(sentBytes)} of ${formatSize(this.file.size)}`);
    };
    this.enqueueStep(async () => {
      /** @type {VersionInfo} */
      const saved = await callApi("PUT", buildUrl("/v1/files", this.path), { headers, body: this.file, onProgress });
      this.progress.value = 1;
      this.showMessage("good", `Saved as version ${saved.version}`);
    });
  }
}

/**
 * @param {number} fraction
 * @returns {HTMLProgressElement}
 */
function createProgress(fraction) {
  return Object.assign(createElement("progress", ""), { value: fraction });
}

/**
 * @param {string} path
 * @param {File} file
 */
export function uploadFile(path, file) {
  const upload = new Upload(path, file);
  getElement("uploads").prepend(upload.row);
  getElement("transfers").hidden = false;
  upload.enqueueStep(async () => {
    const existing = await getNewestVersion(path);
    if (existing?.kind === "file") {
      upload.askToReplace(existing);
    } else {
      upload.enqueueSave(undefined);
    }
  });
}

/** @param {string} path */
export async function addPin(path) {
  await callApi("PUT", buildUrl("/v1/pins", path));
  requestRefresh();
}

/** Shows the progress of each pin. */
export async function refreshTransfers() {
  /** @type {PinList} */
  const { pins } = await callApi("GET", "/v1/pins");
  renderList("pins", pins, renderPin);
  getElement("transfers").hidden = pins.length === 0 && !getElement("uploads").hasChildNodes();
}

/**
 * @param {PinStatus} pin
 * @returns {HTMLLIElement}
 */
function renderPin({ path, local_bytes, total_bytes, complete }) {
  const text = `Pinned: ${formatSize(local_bytes)} of ${formatSize(total_bytes)} on this peer`;
  const button = createButton("Unpin", () => callApi("DELETE", buildUrl("/v1/pins", path)).then(requestRefresh));
  const progress = createProgress(complete ? 1 : local_bytes / Math.max(total_bytes, 1));
  return createElement(
    "li",
    "",
    createElement("span", "", path || "/"),
    progress,
    createElement("span", "", text, button),
  );
}

/** Connects the panel's controls. */
export function initializeTransfers() {
  getElement("clear-uploads").onclick = () => {
    document.querySelectorAll('#uploads [aria-busy="false"]').forEach((row) => row.remove());
    requestRefresh();
  };
  window.addEventListener("beforeunload", (event) => {
    if (runningStepCount > 0) {
      event.preventDefault();
    }
  });
}

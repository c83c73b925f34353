/** The states of one upload. It replaces a file by itself only by the rule of docs/base-versions.md. */

/** @import { VersionInfo } from "#schemas" */
import {
  buildUrl,
  callApi,
  copyVersion,
  createWriteHeaders,
  getNewestVersion,
  hasCode,
  isOutage,
} from "#scripts/api.js";
import { classifyBase, continuesLastUpload, findStalePart, recordUpload } from "#scripts/bases.js";
import { computeChecksum } from "#scripts/checksum.js";
import { describeError, formatSize, formatTime } from "#scripts/format.js";
import { status } from "#scripts/identity.js";
import { foldPath, getName, getParent, joinPath } from "#scripts/paths.js";

/** An upload of a longer file continues by itself after an outage. The peer then sends only what the servers lack. */
const MAX_SHORT_FILE_BYTES = 4 << 20;
const RETRY_DELAY_MS = 5000;
const CHANGED_FILE_MESSAGE = "The file was changed or deleted after you chose it. Choose it again.";
const MAX_NAME_BYTES = 255;
/** How long a cancellation waits for a save whose last bytes had left the browser. */
const CANCELLATION_TIMEOUT_MS = 3000;

/**
 * The folded paths of the saves that have been sent.
 *
 * @type {Set<string>}
 */
const savingPaths = new Set();

/** @typedef {"queued" | "running" | "interrupted" | "undecided" | "failed" | "saved" | "cancelled"} UploadState */

/**
 * Returns an unused path beside `path`, such as "plan (label).dwg".
 *
 * @param {string} path
 * @param {string} label
 */
async function findCopyPath(path, label) {
  const [, stem, extension = ""] = /^(.+?)(\.[^.]{1,32})?$/su.exec(getName(path)) ?? [];
  for (let copyNumber = 1; ; copyNumber++) {
    const suffix = ` (${label}${copyNumber === 1 ? "" : `, ${copyNumber}`})${extension}`;
    const encoder = new TextEncoder();
    const { read } = encoder.encodeInto(stem, new Uint8Array(MAX_NAME_BYTES - encoder.encode(suffix).length));
    const copyPath = joinPath(getParent(path), stem.slice(0, read) + suffix);
    if (!(await getNewestVersion(copyPath))) {
      return copyPath;
    }
  }
}

/**
 * Chromium refuses to read a file that was changed since its selection. Firefox reads the new content.
 *
 * @param {Blob} file
 * @param {AbortSignal} signal
 */
function readChecksum(file, signal) {
  return computeChecksum(file, signal).catch((cause) => {
    throw new Error(CHANGED_FILE_MESSAGE, { cause });
  });
}

export class Upload {
  /** @type {UploadState} */
  state = "queued";
  text = "";
  sentBytes = 0;
  /**
   * What the user can do now, by the label of its button.
   *
   * @type {Record<string, () => void>}
   */
  actions = {};
  /** @type {(signal: AbortSignal) => Promise<void>} */
  #step = (signal) => this.#chooseBase(signal);

  /**
   * @param {string} path
   * @param {File | null} file Null for an empty directory.
   * @param {() => void} onChange
   */
  constructor(path, file, onChange) {
    this.path = path;
    this.file = file;
    this.onChange = onChange;
    this.#enqueueStep();
  }

  /**
   * @param {UploadState} state
   * @param {string} text
   * @param {Record<string, () => void>} actions
   */
  #setState(state, text, actions = {}) {
    Object.assign(this, { state, text, actions });
    this.onChange();
  }

  #enqueueStep(step = this.#step) {
    this.#step = step;
    this.sentBytes = 0;
    this.#setState("queued", "Waiting", { Cancel: () => this.#setState("cancelled", "Cancelled") });
  }

  /** Runs the step that is queued. */
  async runStep() {
    const controller = new AbortController();
    this.#setState("running", "Starting", { Cancel: () => controller.abort() });
    try {
      await this.#step(controller.signal);
    } catch (error) {
      if (controller.signal.aborted) {
        this.#setState("cancelled", "Cancelled");
      } else {
        this.#handleFailure(error);
      }
    }
  }

  /** @param {unknown} error */
  #handleFailure(error) {
    const text = describeError(error);
    const cancelUpload = () => this.#setState("cancelled", `Cancelled: ${text}`);
    if (hasCode(error, "stale_version", "precondition_required")) {
      this.#enqueueStep((signal) => this.#chooseBase(signal));
    } else if (isOutage(error) && (this.file?.size ?? 0) > MAX_SHORT_FILE_BYTES) {
      setTimeout(() => this.state === "interrupted" && this.#enqueueStep(), RETRY_DELAY_MS);
      this.#setState("interrupted", `Interrupted, will continue: ${text}`, { Cancel: cancelUpload });
    } else {
      this.#setState("failed", text, { Retry: () => this.#enqueueStep(), Skip: cancelUpload });
    }
  }

  /** @param {AbortSignal} signal */
  async #chooseBase(signal) {
    const { path, file } = this;
    if (!file) {
      await callApi("PUT", buildUrl("/v1/dirs", path));
      return this.#setState("saved", "Created");
    }
    const newest = await getNewestVersion(path);
    const stalePart = newest?.kind === "file" ? await findStalePart(path, savingPaths) : undefined;
    let base = stalePart ? "older" : newest?.kind === "file" ? classifyBase(newest, file) : "newest";
    if (newest?.kind === "file" && base === "newest" && (await continuesLastUpload(newest, file, signal))) {
      base = "older";
    }
    signal.throwIfAborted();
    if (!newest || base === "newest") {
      return this.#enqueueSave(file, path, newest);
    }
    if (base === "either") {
      const copy = await copyVersion(newest, await findCopyPath(path, `version ${newest.version} by ${newest.member}`));
      return this.#enqueueSave(
        file,
        path,
        newest,
        `. You had downloaded two versions, so ${getName(copy.path)} is kept.`,
      );
    }
    const { member, version, saved_ns } = stalePart ?? newest;
    const partName = stalePart ? ` of ${getName(stalePart.path)}` : "";
    const existing = `${member} saved version ${version}${partName} on ${formatTime(saved_ns)}`;
    const text =
      base === "older"
        ? `Conflict: ${existing}, and your file is based on an older one.`
        : `This name exists: ${existing}.`;
    const saveCopy = async (/** @type {AbortSignal} */ signal) => {
      const copyPath = await findCopyPath(path, `copy by ${status?.member}`);
      signal.throwIfAborted();
      this.#enqueueSave(file, copyPath, null, ` of ${getName(copyPath)}`);
    };
    this.#setState("undecided", text, {
      "Keep both": () => this.#enqueueStep(saveCopy),
      Replace: () => this.#enqueueSave(file, path, newest),
      Skip: () => this.#setState("cancelled", "Skipped"),
    });
  }

  /**
   * @param {File} file
   * @param {string} path
   * @param {VersionInfo | null} base
   * @param {string} note Follows the report of the save.
   */
  #enqueueSave(file, path, base, note = "") {
    const modifiedNs = BigInt(file.lastModified) * 1_000_000n;
    const headers = { ...createWriteHeaders(base?.etag), "Meshdrive-Modified-Ns": String(modifiedNs) };
    const onProgress = (/** @type {number} */ sentBytes) => {
      this.sentBytes = sentBytes;
      const isSent = sentBytes === file.size;
      this.#setState(
        "running",
        isSent ? "Saving" : `${formatSize(sentBytes)} of ${formatSize(file.size)}`,
        isSent ? {} : this.actions,
      );
    };
    /** @type {(info: VersionInfo) => boolean} */
    const isOwnVersion = (info) =>
      info.peer === status?.peer && info.size === file.size && info.modified_ns === Number(modifiedNs);
    let checksum = "";
    this.#enqueueStep(async (signal) => {
      // The peer saves only bytes that equal those of this earlier read, so it saves no mixture of two contents.
      checksum ||= await readChecksum(file, signal);
      const options = { headers: { ...headers, "Meshdrive-Crc32": checksum }, body: file, onProgress, signal };
      /** @type {VersionInfo} */
      let saved;
      savingPaths.add(foldPath(path));
      try {
        saved = await callApi("PUT", buildUrl("/v1/files", path), options);
      } catch (error) {
        if (!signal.aborted) {
          // A request reports an unreadable file as a network error.
          await readChecksum(file.slice(0, 1), signal);
          const isChanged = hasCode(error, "invalid_request") && (await readChecksum(file, signal)) !== checksum;
          throw isChanged ? new Error(CHANGED_FILE_MESSAGE, { cause: error }) : error;
        }
        this.#setState("running", "Cancelling");
        const query = { min_version: (base?.version ?? 0) + 1, timeout_ms: CANCELLATION_TIMEOUT_MS };
        saved = await callApi("GET", buildUrl("/v1/info", path, query));
        if (!isOwnVersion(saved)) {
          throw error;
        }
      } finally {
        savingPaths.delete(foldPath(path));
      }
      recordUpload(saved, file);
      this.#setState("saved", `Saved as version ${saved.version}${note}`);
    });
  }
}

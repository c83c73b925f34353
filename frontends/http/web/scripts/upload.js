/** The states of one upload. It replaces a file by itself only by the rule of docs/base-versions.md. */

/** @import { Conflict, VersionInfo } from "#schemas" */
/** @import { TargetDirectory } from "#scripts/directories.js" */
import {
  buildUrl,
  callApi,
  copyVersion,
  createWriteHeaders,
  findDeletion,
  getNewestVersion,
  hasCode,
  isOutage,
  isOutcomeUnknown,
} from "#scripts/api.js";
import { classifyBase, compareWithOlderContent, findStalePart, getBaseRecord, recordUpload } from "#scripts/bases.js";
import { callInBatch } from "#scripts/batches.js";
import { computeChecksum } from "#scripts/checksum.js";
import { MissingDirectoryError } from "#scripts/directories.js";
import { describeDeletion, describeError, formatSize, formatTime } from "#scripts/format.js";
import { status } from "#scripts/identity.js";
import { foldPath, getName, getParent, joinPath } from "#scripts/paths.js";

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

/** @typedef {"queued" | "running" | "interrupted" | "undecided" | "failed" | "saved" | "cancelled" | "unconfirmed"} UploadState */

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

/**
 * Returns the header that marks a file as a conflict copy. A header is ASCII.
 *
 * @param {Conflict} conflict
 */
function createConflictHeader(conflict) {
  const escapeCharacter = (/** @type {string} */ character) =>
    `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return { "Meshdrive-Conflict": JSON.stringify(conflict).replace(/[^ -~]/g, escapeCharacter) };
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
  /** Whether the peer may have applied a save whose reply has not arrived. */
  #mayBeSaved = false;

  /**
   * @param {TargetDirectory} directory
   * @param {File | null} file Null if `directory` is empty, and is only created.
   * @param {() => void} onChange
   */
  constructor(directory, file, onChange) {
    this.directory = directory;
    this.file = file;
    this.onChange = onChange;
    this.#enqueueStep();
  }

  get path() {
    return this.file ? joinPath(this.directory.path, this.file.name) : this.directory.path;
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

  /** Ends the upload at the user's request. It counts as cancelled only if it has saved nothing. */
  #stopUpload(text = "Cancelled") {
    if (this.#mayBeSaved) {
      this.#setState("unconfirmed", "Stopped, but it may have been saved. Check the file's history.");
    } else {
      this.#setState("cancelled", text);
    }
  }

  #enqueueStep(step = this.#step) {
    this.#step = step;
    this.sentBytes = 0;
    this.#setState("queued", "Waiting", { Cancel: () => this.#stopUpload() });
  }

  /** Runs the step that is queued. */
  async runStep() {
    const controller = new AbortController();
    this.#setState("running", "Starting", { Cancel: () => controller.abort() });
    try {
      await this.#step(controller.signal);
    } catch (error) {
      if (controller.signal.aborted) {
        this.#stopUpload();
      } else {
        this.#handleFailure(error);
      }
    }
  }

  /** @param {unknown} error */
  #handleFailure(error) {
    const text = describeError(error);
    const cancelUpload = () => this.#stopUpload(`Cancelled: ${text}`);
    if (hasCode(error, "stale_version", "precondition_required")) {
      // The peer would have recognized the idempotency key of an earlier save.
      this.#mayBeSaved = false;
      this.#enqueueStep((signal) => this.#chooseBase(signal));
    } else if (error instanceof MissingDirectoryError) {
      const createAgain = (/** @type {AbortSignal} */ signal) =>
        this.directory.createAgain().then(() => this.#chooseBase(signal));
      this.#setState("undecided", text, { "Create again": () => this.#enqueueStep(createAgain), Skip: cancelUpload });
    } else if (isOutage(error)) {
      // The step sends its idempotency key again, so the peer reports a save whose reply was lost.
      setTimeout(() => this.state === "interrupted" && this.#enqueueStep(), RETRY_DELAY_MS);
      this.#setState("interrupted", `Interrupted, will continue: ${text}`, { Cancel: cancelUpload });
    } else {
      this.#setState("failed", text, { Retry: () => this.#enqueueStep(), Skip: cancelUpload });
    }
  }

  /** @param {AbortSignal} signal */
  async #chooseBase(signal) {
    const directoryHeaders = await this.directory.getHeaders();
    const { path, file } = this;
    if (!file) {
      return this.#setState("saved", "Created");
    }
    const newest = await getNewestVersion(path, callInBatch);
    const deletion = newest || getBaseRecord(path).minVersion === 0 ? undefined : await findDeletion(path);
    const stalePart = newest?.kind === "file" ? await findStalePart(path, savingPaths) : undefined;
    let base = stalePart ? "older" : newest?.kind === "file" ? classifyBase(newest, file, path) : "newest";
    if (newest?.kind === "file" && base === "newest") {
      base = await compareWithOlderContent(newest, file, signal);
    }
    signal.throwIfAborted();
    const skipUpload = () => this.#stopUpload("Skipped");
    if (deletion) {
      const createAgain = () => this.#enqueueSave(file, path, null);
      return this.#setState("undecided", `${describeDeletion(deletion)}.`, {
        "Create again": createAgain,
        Skip: skipUpload,
      });
    }
    if (!newest || base === "newest") {
      return this.#enqueueSave(file, path, newest, "", { "Meshdrive-Base": "inferred" });
    }
    if (base === "either") {
      const copyPath = await findCopyPath(path, `version ${newest.version} by ${newest.member}`);
      const mark = createConflictHeader({ original_name: getName(newest.path), member: newest.member });
      const headers = { ...createWriteHeaders(), ...directoryHeaders, ...mark };
      return this.#enqueueStep(async () => {
        const note = `. Your file may be based on an older version, so ${getName(copyPath)} is kept`;
        await copyVersion(newest, copyPath, headers).then(
          () => this.#enqueueSave(file, path, newest, note, { "Meshdrive-Base": "doubtful" }),
          (error) => this.#followMove(error, path),
        );
      });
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
      const conflict = {
        original_name: getName(newest.path),
        member: status?.member ?? "",
        other_member: newest.member,
      };
      this.#enqueueSave(file, copyPath, null, ` of ${getName(copyPath)}`, createConflictHeader(conflict));
    };
    this.#setState("undecided", text, {
      "Keep both": () => this.#enqueueStep(saveCopy),
      Replace: () => this.#enqueueSave(file, path, newest),
      Skip: skipUpload,
    });
  }

  /**
   * Begins again if the write of `path` failed with `error` because its directory was renamed.
   *
   * @param {unknown} error
   * @param {string} path
   */
  async #followMove(error, path) {
    await this.directory.followMove(error, getParent(path));
    this.#enqueueStep((signal) => this.#chooseBase(signal));
  }

  /**
   * @param {File} file
   * @param {string} path
   * @param {VersionInfo | null} base
   * @param {string} note Follows the report of the save.
   * @param {Record<string, string>} otherHeaders
   */
  #enqueueSave(file, path, base, note = "", otherHeaders = {}) {
    const modifiedNs = BigInt(file.lastModified) * 1_000_000n;
    const headers = { ...createWriteHeaders(base?.etag), ...otherHeaders, "Meshdrive-Modified-Ns": String(modifiedNs) };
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
      const options = {
        headers: { ...headers, ...(await this.directory.getHeaders()), "Meshdrive-Crc32": checksum },
        body: file,
        onProgress,
        signal,
      };
      /** @type {VersionInfo} */
      let saved;
      savingPaths.add(foldPath(path));
      try {
        saved = await callInBatch("PUT", buildUrl("/v1/files", path), options);
      } catch (error) {
        this.#mayBeSaved ||= isOutcomeUnknown(error) || (signal.aborted && this.sentBytes >= Math.max(file.size, 1));
        if (!signal.aborted) {
          // A request reports an unreadable file as a network error.
          await readChecksum(file.slice(0, 1), signal);
          const isChanged = hasCode(error, "invalid_request") && (await readChecksum(file, signal)) !== checksum;
          if (isChanged) {
            throw new Error(CHANGED_FILE_MESSAGE, { cause: error });
          }
          return await this.#followMove(error, path);
        }
        this.#setState("running", "Cancelling");
        const query = { min_version: (base?.version ?? 0) + 1, timeout_ms: CANCELLATION_TIMEOUT_MS };
        saved = await callApi("GET", buildUrl("/v1/info", path, query)).catch((lookupError) => {
          this.#mayBeSaved ||= isOutcomeUnknown(lookupError);
          throw lookupError;
        });
        if (!isOwnVersion(saved)) {
          throw error;
        }
      } finally {
        savingPaths.delete(foldPath(path));
      }
      recordUpload(saved, file, path);
      window.dispatchEvent(new CustomEvent("upload-saved", { detail: path }));
      const { path: directoryPath, chosenPath } = this.directory;
      const moveNote = directoryPath === chosenPath ? "" : `. ${chosenPath} was renamed to ${directoryPath}`;
      this.#setState("saved", `Saved as version ${saved.version}${note}${moveNote}`);
    });
  }
}

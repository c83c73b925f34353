/** Directories that uploads go into. They are bound by their IDs, so that a rename takes the remaining files along. */

/** @import { FileLocation, VersionInfo } from "#schemas" */
import { buildUrl, callApi, getNewestVersion, hasCode } from "#scripts/api.js";
import { callInBatch } from "#scripts/batches.js";
import { foldPath, getName, joinPath } from "#scripts/paths.js";

/** The directory of an upload no longer exists. */
export class MissingDirectoryError extends Error {}

/**
 * Asks a quorum for the path of a directory. Returns null if it was deleted.
 *
 * @param {string} directoryId
 * @returns {Promise<string | null>}
 */
export async function locateDirectory(directoryId) {
  try {
    // A file ID is a directory ID and a name hash of the same length. The file need not exist.
    /** @type {FileLocation} */
    const { directory } = await callApi("GET", `/v1/locations/${directoryId.repeat(2)}`);
    return (await getNewestVersion(directory))?.directory_id === directoryId ? directory : null;
  } catch (error) {
    if (hasCode(error, "not_found")) {
      return null;
    }
    throw error;
  }
}

export class TargetDirectory {
  /** @type {Map<string, TargetDirectory>} */
  #children = new Map();
  /** @type {Promise<string> | undefined} */
  #id;
  /** The path of the directory when the user chose it, or when it was last located. */
  #path;
  #parent;
  #name;

  /**
   * @param {string} path
   * @param {TargetDirectory} [parent] With it, this directory is a part of the upload and is created if it is missing.
   */
  constructor(path, parent) {
    this.#path = this.chosenPath = path;
    this.#parent = parent;
    this.#name = getName(path);
  }

  get path() {
    return this.#path;
  }

  /**
   * @param {string[]} names
   * @returns {TargetDirectory}
   */
  getDescendant([name, ...otherNames]) {
    if (name === undefined) {
      return this;
    }
    const child = this.#children.get(foldPath(name)) ?? new TargetDirectory(joinPath(this.chosenPath, name), this);
    this.#children.set(foldPath(name), child);
    return child.getDescendant(otherNames);
  }

  /**
   * Returns the headers that bind a write to this directory. Read `path` afterwards.
   *
   * @returns {Promise<Record<string, string>>}
   */
  async getHeaders() {
    if (this.#path === "") {
      return {};
    }
    this.#id ??= this.#resolveId().catch((error) => {
      this.#id = undefined;
      throw error;
    });
    return { "Meshdrive-Parent-Id": await this.#id };
  }

  /** @returns {Promise<string>} */
  async #resolveId() {
    const parent = this.#parent;
    if (!parent) {
      const id = (await getNewestVersion(this.#path))?.directory_id;
      if (!id) {
        throw new MissingDirectoryError(`The directory ${this.#path} was renamed or deleted.`);
      }
      return id;
    }
    for (;;) {
      const headers = await parent.getHeaders();
      const parentPath = parent.path;
      try {
        /** @type {VersionInfo} */
        const info = await callInBatch("PUT", buildUrl("/v1/dirs", joinPath(parentPath, this.#name)), { headers });
        this.#path = joinPath(parentPath, this.#name);
        return info.directory_id ?? "";
      } catch (error) {
        await parent.followMove(error, parentPath);
      }
    }
  }

  /**
   * Returns if a write failed with `error` because this directory has left `usedPath`, and updates `path`.
   *
   * @param {unknown} error
   * @param {string} usedPath
   */
  async followMove(error, usedPath) {
    if (!hasCode(error, "not_found") || !this.#id) {
      throw error;
    }
    const path = await locateDirectory(await this.#id);
    if (path === null) {
      throw new MissingDirectoryError(`The directory ${usedPath} was deleted.`, { cause: error });
    }
    if (path === usedPath) {
      throw error;
    }
    this.#path = path;
  }

  /** Creates this directory again at its last path. */
  async createAgain() {
    /** @type {VersionInfo} */
    const info = await callApi("PUT", buildUrl("/v1/dirs", this.#path));
    this.#id = Promise.resolve(info.directory_id ?? "");
  }
}

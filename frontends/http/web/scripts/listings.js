/** Loads all entries of a directory or a search, and the holders of their leases. */

/** @import { DirectoryPage, LeaseState, SearchResult, TreeEntry } from "#schemas" */
/** @import { Query } from "#scripts/api.js" */
/** @import { Route } from "#scripts/routes.js" */
import { buildUrl, callApi, hasCode, queryTree, readWithOfflineFallback, sendRequest } from "#scripts/api.js";
import { joinPath } from "#scripts/paths.js";

/** Bounds the page's memory. A search reaches the entries of a larger directory. */
const MAX_LOADED_ENTRIES = 200_000;
/** Each lookup asks a quorum, so only this many leases are confirmed in one refresh. */
const MAX_LEASE_LOOKUPS = 20;
/** A peer that is paused keeps its connections open, and its last listing must not pass for a current one. */
const PAGE_TIMEOUT_MS = 60_000;

export class Listing {
  /**
   * Null until the first load is complete.
   *
   * @type {TreeEntry[] | null}
   */
  entries = null;
  isTruncated = false;
  /** Names what a search has left out. */
  omission = "";
  /** Whether the last load failed, or a page of it came from the peer's stored state without its servers. */
  mayBeOld = false;
  /**
   * The description of each live lease, by path.
   *
   * @type {Map<string, string>}
   */
  leases = new Map();
  /**
   * By index. A refresh transfers only the pages that have changed.
   *
   * @type {{page: DirectoryPage, etag: string}[]}
   */
  #pages = [];

  /** @param {Route} route */
  constructor(route) {
    this.route = route;
  }

  /**
   * @param {AbortSignal} signal
   * @param {(entryCount: number) => void} onProgress
   */
  async loadEntries(signal, onProgress) {
    try {
      // A peer refuses the cursor of a snapshot that it no longer has.
      this.mayBeOld = await this.#loadAllPages(signal, onProgress).catch((/** @type {unknown} */ error) => {
        if (hasCode(error, "path_conflict")) {
          return this.#loadAllPages(signal, onProgress);
        }
        throw error;
      });
    } catch (error) {
      this.mayBeOld ||= !signal.aborted;
      throw error;
    }
  }

  /**
   * Returns whether a page was read offline.
   *
   * @param {AbortSignal} signal
   * @param {(entryCount: number) => void} onProgress
   */
  async #loadAllPages(signal, onProgress) {
    const { path, search, at, deleted } = this.route;
    if (search) {
      /** @type {SearchResult & {omission: string}} */
      const reply = await queryTree("/v1/trees", path, { pattern: search, at, deleted }, signal);
      [this.entries, this.isTruncated, this.omission] = [reply.entries, reply.truncated, reply.omission];
      return false;
    }
    /** @type {{page: DirectoryPage, etag: string}[]} */
    const pages = [];
    const entries = [];
    let [cursor, isOffline] = ["", false];
    do {
      let isAnswered = false;
      const reply = await readWithOfflineFallback(
        async (query) => {
          const reply = await this.#loadPage(pages.length, cursor, query, signal);
          isAnswered ||= query.consistency !== "offline";
          return reply;
        },
        ({ page }) => page.entries.every((entry) => entry.available),
      );
      isOffline ||= !isAnswered;
      pages.push(reply);
      entries.push(...reply.page.entries.map((entry) => ({ ...entry, path: joinPath(path, entry.name) })));
      onProgress(entries.length);
      cursor = reply.page.next_cursor ?? "";
    } while (cursor !== "" && entries.length < MAX_LOADED_ENTRIES);
    [this.entries, this.isTruncated, this.#pages] = [entries, cursor !== "", pages];
    return isOffline;
  }

  /**
   * @param {number} index
   * @param {string} cursor
   * @param {Query} query
   * @param {AbortSignal} signal
   * @returns {Promise<{page: DirectoryPage, etag: string}>}
   */
  async #loadPage(index, cursor, query, signal) {
    const { path, at, deleted } = this.route;
    const cached = this.#pages.at(index);
    const url = buildUrl("/v1/dirs", path, { ...query, cursor, at, deleted });
    const headers = cached && { "If-None-Match": cached.etag };
    const request = await sendRequest("GET", url, { signal, headers, timeoutMs: PAGE_TIMEOUT_MS });
    return cached && request.status === 304
      ? { ...cached, page: { ...cached.page, next_cursor: request.getResponseHeader("Meshdrive-Next-Cursor") } }
      : { page: request.response, etag: request.getResponseHeader("Meshdrive-Entries-ETag") ?? "" };
  }

  /**
   * A listing names the last member who acquired a lease. Only a quorum knows whether it is still live.
   *
   * @param {AbortSignal} signal
   */
  async loadLeases(signal) {
    /** @type {(entry: TreeEntry, index: number) => Promise<[string, string]>} */
    const describeLease = async ({ path, lease_member }, index) => {
      /** @type {LeaseState | null} */
      const state =
        index < MAX_LEASE_LOOKUPS
          ? await callApi("GET", buildUrl("/v1/leases", path), { signal }).catch(() => null)
          : null;
      if (state === null) {
        return [path, `perhaps locked by ${lease_member}`];
      }
      return [path, state.holder ? `locked by ${state.holder.member} on ${state.holder.peer}` : ""];
    };
    const leases = await Promise.all((this.entries ?? []).filter((entry) => entry.lease_member).map(describeLease));
    signal.throwIfAborted();
    this.leases = new Map(leases);
  }
}

/** Calls to the peer's HTTP API. */

/** @import { HistoryPage, ProblemDetails, VersionInfo } from "#schemas" */
import { splitPath, validateName } from "#scripts/paths.js";

// Web storage belongs to one origin. A cookie would also be sent to every other port of this host.
const TOKEN_KEY = "meshdrive-token";
/** How long a read waits for the peer to catch up. */
const ONLINE_TIMEOUT_MS = 3000;

/** An error reply of the API. */
export class ApiError extends Error {
  /** @param {ProblemDetails} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/** A request that got no reply of the API. */
class NoReplyError extends Error {}

/**
 * Returns whether the request that failed with `error` may succeed once the peer or its network is back.
 *
 * @param {unknown} error
 * @returns {boolean}
 */
export function isOutage(error) {
  return error instanceof NoReplyError || hasCode(error, "unavailable", "catching_up", "overloaded", "outcome_unknown");
}

/**
 * Returns whether the write that failed with `error` may have been applied.
 *
 * @param {unknown} error
 */
export function isOutcomeUnknown(error) {
  return error instanceof NoReplyError || hasCode(error, "outcome_unknown");
}

/**
 * @param {unknown} error
 * @param {string[]} codes
 */
export function hasCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.problem.code);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY);
}

/**
 * A link's token ends with `meshdrive web`, so all tabs share it. A typed one is the peer's own, and stays in its tab.
 *
 * @param {string} token
 * @param {boolean} isFromLink
 */
export function setToken(token, isFromLink) {
  sessionStorage.removeItem(TOKEN_KEY);
  (isFromLink ? localStorage : sessionStorage).setItem(TOKEN_KEY, token.trim());
}

/** @typedef {Record<string, string | number | boolean | null | undefined>} Query */

/**
 * Omits the parameters that are empty or false.
 *
 * @param {Query} query
 */
export function encodeQuery(query) {
  const parameters = Object.entries(query).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  return String(new URLSearchParams(parameters));
}

/**
 * @param {string} prefix Such as "/v1/files".
 * @param {string} path
 * @param {Query} query
 */
export function buildUrl(prefix, path, query = {}) {
  return `${prefix}/${splitPath(path).map(validateName).map(encodeURIComponent).join("/")}?${encodeQuery(query)}`;
}

/**
 * @typedef {object} CallOptions
 * @property {Record<string, string>} [headers]
 * @property {Blob | string} [body]
 * @property {(sentBytes: number) => void} [onProgress]
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMs] After it, the request counts as unanswered.
 */

/**
 * Sends one request. `fetch` is not used, because it reports no upload progress.
 *
 * @param {string} method
 * @param {string} url
 * @param {CallOptions} options
 * @returns {Promise<XMLHttpRequest>}
 */
export function sendRequest(method, url, { headers = {}, body, onProgress, signal, timeoutMs = 0 } = {}) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.responseType = "json";
    request.timeout = timeoutMs;
    for (const [name, value] of Object.entries({ ...headers, Authorization: `Bearer ${getToken()}` })) {
      request.setRequestHeader(name, value);
    }
    const abortRequest = () => request.abort();
    signal?.addEventListener("abort", abortRequest);
    request.upload.onprogress = (event) => onProgress?.(event.loaded);
    request.onloadend = () => {
      signal?.removeEventListener("abort", abortRequest);
      if (signal?.aborted) {
        reject(signal.reason);
      } else if (request.status > 0 && request.status < 400) {
        resolve(request);
      } else if (request.response === null) {
        const outcome = method === "GET" ? "" : ", so this may or may not have been saved";
        reject(new NoReplyError(`The peer did not answer${outcome}. Check that it is running.`));
      } else {
        reject(new ApiError(request.response));
      }
    };
    request.send(body);
  });
}

/**
 * @template Reply
 * @param {string} method
 * @param {string} url
 * @param {CallOptions} [options]
 * @returns {Promise<Reply>}
 */
export async function callApi(method, url, options) {
  return (await sendRequest(method, url, options)).response;
}

/**
 * Falls back to what the peer has stored, such as its pins, while it cannot reach its servers.
 *
 * @template Reply
 * @param {(query: Query) => Promise<Reply>} read
 * @param {(reply: Reply) => boolean} isComplete
 */
export async function readWithOfflineFallback(read, isComplete = () => true) {
  try {
    const reply = await read({ timeout_ms: ONLINE_TIMEOUT_MS });
    if (isComplete(reply)) {
      return reply;
    }
  } catch (error) {
    if (!hasCode(error, "catching_up", "unavailable")) {
      throw error;
    }
  }
  return read({ consistency: "offline" });
}

/**
 * Queries a whole tree, or what the peer has stored of it while it cannot reach its servers.
 *
 * @template {{omitted_volumes?: string[]}} Reply
 * @param {string} prefix
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<Reply & {omission: string}>} `omission` names what the reply lacks, and is empty if it is complete.
 */
export async function queryTree(prefix, path, query, signal) {
  try {
    /** @type {Reply} */
    const reply = await callApi("GET", buildUrl(prefix, path, query), { signal });
    const volumes = reply.omitted_volumes?.join(", ");
    return { ...reply, omission: volumes ? `without the unreachable ${volumes}` : "" };
  } catch (error) {
    if (!hasCode(error, "catching_up", "unavailable")) {
      throw error;
    }
  }
  /** @type {Reply} */
  const reply = await callApi("GET", buildUrl(prefix, path, { ...query, consistency: "offline" }), { signal });
  return { ...reply, omission: "incomplete: the servers are unreachable, so this is only what this peer has stored" };
}

/**
 * Asks a quorum for the newest version of a path. Returns null if nothing is there.
 *
 * @param {string} path
 * @param {(method: string, url: string) => Promise<VersionInfo>} call
 * @returns {Promise<VersionInfo | null>}
 */
export async function getNewestVersion(path, call = callApi) {
  try {
    return await call("GET", buildUrl("/v1/info", path, { consistency: "latest" }));
  } catch (error) {
    if (hasCode(error, "not_found")) {
      return null;
    }
    throw error;
  }
}

/**
 * Returns the headers of a write on the version with `baseEtag`. Sending them twice saves at most once.
 *
 * @param {string | null} [baseEtag]
 * @returns {Record<string, string>}
 */
export function createWriteHeaders(baseEtag) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { "Idempotency-Key": idempotencyKey, ...(baseEtag && { "If-Match": baseEtag }) };
}

/**
 * Saves the version `source` at `path`, without transferring it.
 *
 * @param {VersionInfo} source
 * @param {string} path
 * @param {Record<string, string>} headers
 * @returns {Promise<VersionInfo>}
 */
export function copyVersion({ version, file_id }, path, headers) {
  return callApi("POST", buildUrl("/v1/restores", path, { version, file_id }), { headers });
}

/**
 * Returns the deletion that is the newest version of `path`, if there is one. A rename's has `moved_to`.
 *
 * @param {string} path
 */
export async function findDeletion(path) {
  const query = { consistency: "latest", limit: 1, newest_first: true, moves: "link" };
  /** @type {HistoryPage | null} */
  const page = await callApi("GET", buildUrl("/v1/history", path, query)).catch((error) =>
    hasCode(error, "not_found") ? null : Promise.reject(error),
  );
  return page?.versions.find((version) => version.deleted);
}

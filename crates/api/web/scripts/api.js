/** Calls to the peer's HTTP API. */

/** @import { ProblemDetails } from "#schemas" */

// Session storage belongs to one origin. A cookie would also be sent to every other port of this host.
const TOKEN_KEY = "meshdrive-token";

/** An error reply of the API. */
export class ApiError extends Error {
  /** @param {ProblemDetails} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/** @returns {string | null} */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

/**
 * @param {string} prefix Such as "/v1/files".
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {string}
 */
export function buildUrl(prefix, path, query = {}) {
  return `${prefix}/${path.split("/").map(encodeURIComponent).join("/")}?${new URLSearchParams(query)}`;
}

/**
 * @typedef {object} CallOptions
 * @property {Record<string, string>} [headers]
 * @property {Blob} [body]
 * @property {(sentBytes: number) => void} [onProgress]
 */

/**
 * Sends one request. `fetch` is not used, because it reports no upload progress.
 *
 * @template Reply
 * @param {string} method
 * @param {string} url
 * @param {CallOptions} options
 * @returns {Promise<Reply>}
 */
export function callApi(method, url, { headers = {}, body, onProgress } = {}) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.responseType = "json";
    for (const [name, value] of Object.entries({ ...headers, Authorization: `Bearer ${getToken()}` })) {
      request.setRequestHeader(name, value);
    }
    request.upload.onprogress = (event) => onProgress?.(event.loaded);
    request.onloadend = () => {
      if (request.response === null) {
        reject(new Error("The peer did not answer. Check that it is running."));
      } else if (request.status < 300) {
        resolve(request.response);
      } else {
        reject(new ApiError(request.response));
      }
    };
    request.send(body);
  });
}

/**
 * Returns the newest version of a path, or null if no file is there.
 *
 * @param {string} path
 * @returns {Promise<import("#schemas").VersionInfo | null>}
 */
export async function getNewestVersion(path) {
  try {
    return await callApi("GET", buildUrl("/v1/info", path));
  } catch (error) {
    if (error instanceof ApiError && error.problem.code === "not_found") {
      return null;
    }
    throw error;
  }
}

/**
 * Returns the headers of a write on the version with `baseEtag`. Sending them twice saves at most once.
 *
 * @param {string | undefined} baseEtag
 * @returns {Record<string, string>}
 */
export function createWriteHeaders(baseEtag) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { "Idempotency-Key": idempotencyKey, ...(baseEtag && { "If-Match": baseEtag }) };
}

/**
 * Hands a version to the browser's download manager, which streams it to disk.
 *
 * @param {string} path
 * @param {number} version
 */
export async function downloadVersion(path, version) {
  const link = document.createElement("a");
  link.href = await callApi("POST", buildUrl("/web/download-links", path, { version: String(version) }));
  link.download = path.slice(path.lastIndexOf("/") + 1);
  link.click();
}

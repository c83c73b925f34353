/** Hands versions to the browser's download manager, which streams them to disk. */

/** @import { VersionInfo } from "#schemas" */
/** @import { Query } from "#scripts/api.js" */
import { buildUrl, callApi, readWithOfflineFallback } from "#scripts/api.js";
import { getBaseRecord, recordDownload } from "#scripts/bases.js";
import { describeError } from "#scripts/format.js";
import { getName } from "#scripts/paths.js";

/**
 * Downloads the version that is the newest now, which a listing may not show yet, or else the one at the time `at`.
 *
 * @param {string} path
 * @param {string} at
 */
export async function downloadFile(path, at) {
  /** @type {(query: Query) => Promise<VersionInfo>} */
  const getInfo = (query) => callApi("GET", buildUrl("/v1/info", path, { ...query, at }));
  const findVersion = async () => {
    const info = await readWithOfflineFallback(getInfo);
    // If this browser has seen a later version, the peer may be behind.
    return !at && info.version < getBaseRecord(path).minVersion ? getInfo({ consistency: "latest" }) : info;
  };
  await downloadVersion(path, await explainFailure(path, findVersion()), !at);
}

/**
 * @param {string} path The file whose history has `info`.
 * @param {VersionInfo} info
 * @param {boolean} isNewest
 */
export async function downloadVersion(path, info, isNewest) {
  const query = { version: info.version, file_id: info.file_id };
  if (info.size > 0) {
    // A page does not learn that a download failed, so it first tries one byte itself.
    const url = buildUrl("/v1/files", info.path, { ...query, consistency: "offline" });
    await explainFailure(path, callApi("GET", url, { headers: { Range: "bytes=0-0" } }));
  }
  const href = await explainFailure(path, callApi("POST", buildUrl("/web/download-links", info.path, query)));
  recordDownload(path, info, isNewest);
  Object.assign(document.createElement("a"), { href, download: getName(info.path) }).click();
}

/**
 * @template Reply
 * @param {string} path
 * @param {Promise<Reply>} reply
 */
function explainFailure(path, reply) {
  return reply.catch((error) => {
    throw new Error(`Cannot download ${path}: ${describeError(error)}`, { cause: error });
  });
}

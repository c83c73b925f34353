/** Which versions this browser has downloaded and uploaded, and so which one an upload rests on. */

/** @import { VersionInfo } from "#schemas" */
import { buildUrl, callApi, getNewestVersion } from "#scripts/api.js";
import { status } from "#scripts/identity.js";
import { foldPath, getShapefileStem } from "#scripts/paths.js";

const KEY_PREFIX = "meshdrive-base:";
/** FAT stores modification times in steps of this length. */
const TIME_RESOLUTION_MS = 2000;
/** The peer compares no larger content. */
const MAX_COMPARED_BYTES = 8 << 20;
/** The parts with one record for each feature. Without the first, there is no shapefile. */
const RECORD_PART_EXTENSIONS = ["shp", "shx", "dbf"];
const BASES_BY_DECISION = /** @type {const} */ ({ inferred: "newest", doubtful: "either", stale: "older" });

/** @typedef {"newest" | "older" | "either" | "unknown"} Base */

/**
 * @typedef {object} BaseRecord
 * @property {number} minVersion The newest version that was downloaded or uploaded.
 * @property {Record<string, number>} saved The content of the last upload, with its modification time.
 * @property {string} [savedEtag] The version that the last upload saved.
 * @property {string} [savedPath] The path of the last upload, in the spelling of its local file.
 * @property {Record<string, number>} read Each content that was downloaded since, with the time of its first download.
 */

/** @param {string} path */
function buildKey(path) {
  return `${KEY_PREFIX}${status?.drive_id}:${foldPath(path)}`;
}

/**
 * @param {string} path
 * @returns {BaseRecord}
 */
export function getBaseRecord(path) {
  return JSON.parse(localStorage.getItem(buildKey(path)) ?? "null") ?? { minVersion: 0, saved: {}, read: {} };
}

/**
 * If the storage is full, it forgets all records. An upload without a record asks before it replaces a file.
 *
 * @param {string} path
 * @param {BaseRecord} record
 */
function setBaseRecord(path, record) {
  try {
    localStorage.setItem(buildKey(path), JSON.stringify(record));
  } catch {
    const keys = Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
    keys.forEach((key) => localStorage.removeItem(key));
  }
}

/**
 * @param {string} path
 * @param {VersionInfo} info
 * @param {boolean} isNewest
 */
export function recordDownload(path, info, isNewest) {
  const record = getBaseRecord(path);
  record.read[info.content_id ?? ""] ??= Date.now();
  setBaseRecord(path, { ...record, ...(isNewest && { minVersion: info.version }) });
}

/**
 * @param {VersionInfo} info
 * @param {File} file
 * @param {string} savedPath
 */
export function recordUpload({ path, version, etag, content_id }, file, savedPath) {
  const saved = { [content_id ?? ""]: file.lastModified };
  setBaseRecord(path, { minVersion: version, saved, savedEtag: etag, savedPath, read: {} });
}

/**
 * Returns whether `file` has the changes that lead to `newest` from this browser's last upload, or else from the content
 * before `newest`.
 *
 * A download of `newest` proves nothing: it may have been cancelled, or only for viewing.
 *
 * @param {VersionInfo} newest
 * @param {File} file
 * @param {AbortSignal} signal
 * @returns {Promise<Base>}
 */
export async function compareWithOlderContent({ path, version, content_id, moved_from }, file, signal) {
  const { saved, savedEtag } = getBaseRecord(path);
  if (savedEtag ? (content_id ?? "") in saved : version === 1 && !moved_from) {
    return "newest";
  }
  const isTooLarge = file.size > MAX_COMPARED_BYTES;
  const url = buildUrl("/web/comparisons", path, { version, older_etag: savedEtag, has_no_body: isTooLarge });
  /** @type {keyof typeof BASES_BY_DECISION} */
  const decision = await callApi("POST", url, { body: isTooLarge ? "" : file, signal });
  return BASES_BY_DECISION[decision];
}

/**
 * Returns another part of the shapefile of `path` of which this browser has only older content, if there is one.
 *
 * @param {string} path
 * @param {Set<string>} savingPaths The folded paths of the uploads in progress, whose results are not recorded yet.
 */
export async function findStalePart(path, savingPaths) {
  const stem = getShapefileStem(path);
  const partPaths = stem ? RECORD_PART_EXTENSIONS.map((extension) => foldPath(`${stem}.${extension}`)) : [];
  const serializeRecord = (/** @type {string} */ partPath) => JSON.stringify(getBaseRecord(partPath));
  const earlierRecords = new Map(partPaths.map((partPath) => [partPath, serializeRecord(partPath)]));
  const parts = await Promise.all(partPaths.map((path) => getNewestVersion(path)));
  const isStale = (/** @type {VersionInfo | null} */ part) => {
    if (!part || savingPaths.has(foldPath(part.path))) {
      return false;
    }
    // An upload that has ended during the lookup is newer than `part`. Version numbers restart in another directory.
    const { minVersion, read, saved } = getBaseRecord(part.path);
    if (part.version <= minVersion && serializeRecord(part.path) !== earlierRecords.get(foldPath(part.path))) {
      return false;
    }
    const contentIds = Object.keys({ ...read, ...saved });
    return contentIds.length > 0 && !contentIds.includes(part.content_id ?? "");
  };
  return parts[0] ? parts.find(isStale) : undefined;
}

/**
 * Returns the content that `file` is an edit of, compared with `newest`.
 *
 * @param {VersionInfo} newest
 * @param {File} file
 * @param {string} path The path of `newest` in the spelling of `file`.
 * @returns {Base}
 */
export function classifyBase(newest, file, path) {
  const { read, saved, savedPath = path } = getBaseRecord(newest.path);
  // Two local files can share one name on the drive. A download has the drive's spelling.
  const isDownload = Object.keys(read).length > 0 && path === newest.path;
  if (path !== savedPath && (newest.content_id ?? "") in saved && !isDownload) {
    return "unknown";
  }
  const candidates = new Map(Object.entries(Object.keys(read).length > 0 ? read : saved));
  const timeMs = candidates.get(newest.content_id ?? "");
  if (timeMs === undefined) {
    return candidates.size > 0 ? "older" : "unknown";
  }
  if (file.lastModified + TIME_RESOLUTION_MS < timeMs) {
    return "older";
  }
  return candidates.size > 1 ? "either" : "newest";
}

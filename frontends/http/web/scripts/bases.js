/** Which versions this browser has downloaded and uploaded, and so which one an upload rests on. */

/** @import { VersionInfo } from "#schemas" */
import { status } from "#scripts/identity.js";
import { foldPath } from "#scripts/paths.js";

const KEY_PREFIX = "meshdrive-base:";
/** FAT stores modification times in steps of this length. */
const TIME_RESOLUTION_MS = 2000;

/**
 * @typedef {object} BaseRecord
 * @property {number} minVersion The newest version that was downloaded or uploaded.
 * @property {Record<string, number>} saved The content of the last upload, with its modification time.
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
 */
export function recordUpload({ path, version, content_id }, file) {
  setBaseRecord(path, { minVersion: version, saved: { [content_id ?? ""]: file.lastModified }, read: {} });
}

/**
 * Returns the content that `file` is an edit of, compared with `newest`.
 *
 * @param {VersionInfo} newest
 * @param {File} file
 * @returns {"newest" | "older" | "either" | "unknown"}
 */
export function classifyBase(newest, file) {
  const { read, saved } = getBaseRecord(newest.path);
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
